"""Splits between two sites of a mesh of byhand.py, and the conflicts that they leave."""

from lib.byhand import Node, settle, split


def losers(node: Node, key: str) -> list[str]:
    return [entry[1] for entry in node.ask("ATOLL.CONFLICTS", key)]


def part(hq: list[Node], pier: list[Node]) -> None:
    split(hq, pier)
    settle(hq)
    settle(pier)
