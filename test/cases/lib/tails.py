"""An app that outlasts a change of host, for a mesh of relayed.py."""

import asyncio
from typing import Any

from lib.case import SetupError
from lib.resp import AsyncConn, Refusal


async def insist(app: AsyncConn, *words: Any) -> Any:
    """Only for commands that are safe to repeat."""
    for _ in range(100):
        if not isinstance(reply := await app(*words), Refusal):
            return reply
        await asyncio.sleep(0.1)
    raise SetupError(f"{words}: {reply}")
