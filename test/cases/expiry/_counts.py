"""One count in each of the three types that can hold one."""

from typing import Any

from lib.islands import App

KEYS = "total", "meals", "calls"


def count(app: App, n: int) -> None:
    app("ATOLL.EXEC", 3, "INCRBY", "total", n, 4, "HINCRBY", "meals", "hall", n, 4, "ZINCRBY", "calls", n, "hall")


def totals_of(app: App) -> tuple[Any, ...]:
    return app("GET", "total"), app("HGET", "meals", "hall"), app("ZSCORE", "calls", "hall")
