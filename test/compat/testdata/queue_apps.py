"""A worker or a producer of Celery or RQ, at their defaults. Arguments: celery or rq, work or send, a loopback port.

A producer sends a job for each line of its input.
A worker prints the name of each job that it runs.
"""

import sys
import time
from collections.abc import Callable

from redis import Redis, ResponseError

library, role, port = sys.argv[-3:]
url = f"redis://127.0.0.1:{port}"


def run(name: str) -> None:
    sys.__stdout__.write(f"ran {name}\n")
    sys.__stdout__.flush()


def send_each(send: Callable[[str], object]) -> None:
    for line in sys.stdin:
        while True:
            try:
                send(line.strip())
                break
            except ResponseError as refusal:
                print(refusal, flush=True)
                time.sleep(0.1)


def with_celery() -> None:
    from celery import Celery

    app = Celery(broker=url)
    task = app.task(name="run")(run)
    if role == "work":
        app.worker_main(["worker", "--concurrency", "1", "--hostname", port])
    else:
        send_each(task.delay)


def with_rq() -> None:
    from rq import Queue, Worker

    queue = Queue(connection=Redis.from_url(url))
    if role == "work":
        Worker([queue]).work()
    else:
        send_each(lambda name: queue.enqueue("queue_apps.run", name))


if __name__ == "__main__":
    {"celery": with_celery, "rq": with_rq}[library]()
