#!/usr/bin/env python3
"""A wave of TLS clients must not unseat a host with two cores, and all of them get in.

3,000 clients with timeouts of 5 s connect together to a host with a 4,096-bit RSA key. Each tries again until it is in.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control has an ECDSA key)
"""

import asyncio
import os
import resource
import ssl
import subprocess
import time

from lib.byhand import World, settle
from lib.case import SetupError, run
from lib.resp import encode

CLIENTS, TIMEOUT, PATIENCE = 3000, 5, 90


async def get_in(port: int, context: ssl.SSLContext, end: float) -> asyncio.StreamWriter | None:
    while time.time() < end:
        try:
            async with asyncio.timeout(TIMEOUT):
                reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=context, server_hostname="localhost")
                writer.write(encode("PING"))
                if await reader.readline() == b"+PONG\r\n":
                    return writer
        except OSError:
            await asyncio.sleep(0.1)
    return None


async def wave(port: int, context: ssl.SSLContext) -> int:
    end = time.time() + PATIENCE
    return sum(writer is not None for writer in await asyncio.gather(*(get_in(port, context, end) for _ in range(CLIENTS))))


def main(binary: str, control: bool) -> tuple[bool, str]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with World(binary) as world:
        cert, key = world.dir + "/cert.pem", world.dir + "/key.pem"
        kind = "ec -pkeyopt ec_paramgen_curve:P-256" if control else "rsa:4096"
        make = f"openssl req -x509 -newkey {kind} -nodes -subj /CN=localhost".split()
        subprocess.run([*make, "-keyout", key, "-out", cert], capture_output=True, check=True)
        host, *others = world.mesh("abc")
        host.stop()
        settle(others)
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, cores[:2])
        host.start("--tls-cert", cert, "--tls-key", key)
        os.sched_setaffinity(0, cores[2:] or cores)
        end = time.time() + 60
        while others[0].status()["host"] != host.name:
            if time.time() > end:
                raise SetupError("the best node did not become the host")
            time.sleep(0.2)
        time.sleep(3)
        before, began = others[0].status()["epoch"], time.time()
        admitted = asyncio.run(wave(host.resp, ssl.create_default_context(cafile=cert)))
        took, after = time.time() - began, others[0].status()["epoch"]
        return admitted < CLIENTS or after != before, f"{admitted} of {CLIENTS} were in after {took:.0f} s. The epoch went from {before} to {after}"


run(main)
