"""Packet filters in the case's own network namespace."""

import subprocess


def nft(rules: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
