"""With no fault, jobs vanish from a sorted set if their producer closes before the reply, while a worker takes due jobs by score.

Promise: a write runs even if its client has closed. A fix caused it; 0.4.0 loses none.
Trigger: a producer connects, sends ZADD of a new job and closes. A worker on its machine polls with ZRANGEBYSCORE and
ZREMRANGEBYSCORE in one transaction. In either order the job is delivered or still queued, but it is neither.
Cause: taking.covers (internal/api/guard/pops.go) takes every member in the range for removed, even if the removal found none.
In the control the producer waits for each reply.
"""

from concurrent.futures import ThreadPoolExecutor

from lib.case import sleep
from lib.relayed import ThreadedMesh, run_threaded
from lib.resp import Conn

JOBS = 500
TAKE = [["MULTI"], ["ZRANGEBYSCORE", "jobs", 0, 100], ["ZREMRANGEBYSCORE", "jobs", 0, 100], ["EXEC"]]


def test(mesh: ThreadedMesh, control: bool) -> tuple[bool, str]:
    def produce() -> None:
        for job in range(JOBS):
            app = Conn(mesh.resp["b"])
            sleep(0.002)
            app.send(("ZADD", "jobs", 1, job))
            if control:
                app.reply()
            app.close()
            sleep(0.005)
        sleep(2.5)

    mesh.up()
    worker, delivered = Conn(mesh.resp["b"]), set()
    with ThreadPoolExecutor() as pool:
        producer = pool.submit(produce)
        while not producer.done():
            delivered.update(worker.pipeline(TAKE)[-1][0])
            sleep(0.02)
        producer.result()
    lost = JOBS - len(delivered) - mesh.must("b", "ZCARD", "jobs")
    return lost > 0, f"{lost} of {JOBS} jobs were neither delivered nor left, with {len(mesh.losers('b', 'jobs'))} conflicts"


run_threaded({"a": ("hq", 64), "b": ("hq", 32), "c": ("hq", 16)}, test)
