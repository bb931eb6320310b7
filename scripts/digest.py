#!/usr/bin/env python3
"""Prints a report of `flotilla bench month-end --out` in a line or three per phase.

    scripts/digest.py results/first.json

A phase with events also gets its series, a letter per second, short enough to paste anywhere.
`p` is the p99 of writes: a is 4 ms, each later letter a quarter of a doubling more (z is 304 ms,
and capitals go on from there), and ! is infinite. `r` is the writes acknowledged: a is none, each
later letter 5% more of the offered rate. A letter followed by a number is repeated that often.
"""

import itertools
import json
import math
import re
import string
import sys
from collections.abc import Iterable, Iterator
from typing import Any

Phase = dict[str, Any]  # one of the report's "phases"

LETTERS = string.ascii_letters


def number(value: float | None) -> str:
    if value is None:
        return "inf"
    return f"{value:.0f}" if value >= 20 or value == int(value) else f"{value:.1f}"


def letter(step: float) -> str:
    return LETTERS[max(0, min(len(LETTERS) - 1, round(step)))]


def packed(letters: Iterable[str]) -> str:
    runs = ((key, len(list(run))) for key, run in itertools.groupby(letters))
    return "".join(f"{key}{n}" if n > 2 else key * n for key, n in runs)


def series(phase: Phase) -> str:
    p99 = (second["p99_ms"] for second in phase["seconds"])
    p = ("!" if ms is None else letter(4 * math.log2(max(ms, 4) / 4)) for ms in p99)
    r = (letter(20 * second["completed"] / phase["rate"]) for second in phase["seconds"])
    return f" p={packed(p)} r={packed(r)}"


def summary(phase: Phase) -> str:
    s, usage = phase["summary"], phase["summary"]["usage"]
    latency = "/".join(number(s[key]) for key in ("p50_ms", "p99_ms", "worst_window_p99_ms"))
    fields = {
        "ref": s["refused"], "unk": s["unknown"], "drop": s["dropped"], "el": usage["elections"],
        "ho": usage.get("handovers"),
        "us": s["cpu_us_per_write"], "kB": s["disk_bytes_per_write"] / 1e3,
        "cpu": s["busiest_node_cpu_percent"], "sy": s["busiest_node_syncs_per_s"],
        "MB": usage["memory_bytes"] / 1e6, "log": usage["log_bytes"] / 1e6,
        "fd": usage["open_files"], "refms": s["refusal_p99_ms"], "wait": phase["longest_stall_ms"],
    }
    for machine in s.get("machines", []):
        worst = {"ops%": machine["operations_percent"], "bytes%": machine["bytes_percent"],
                 "dirtyMB": machine["peak_dirty_bytes"] / 1e6}
        fields.update((name, max(value, fields.get(name, 0))) for name, value in worst.items())
    return " ".join([
        f"{phase['name']}@{phase['rate']:.0f}/{len(phase['seconds'])}s",
        "held" if s["held"] else "NO", latency,
        *(name + number(value) for name, value in fields.items() if value),
    ])


def details(phase: Phase) -> Iterator[str]:
    """Events are at:worst window's p99:windows hold after:seconds hold after:length."""
    keys = ("second", "worst_window_p99_ms", "windows_hold_after_s", "seconds_hold_after_s",
            "length_s")
    for event in phase.get("events", []):
        yield "@" + ":".join(number(event[key]) for key in keys)
    for figure in phase.get("figures", []):
        words = re.sub(r"\b(after|the|of|a|to)\b", "", figure["name"]).split()
        name = "_".join(words[:1] + words[1:][-1:])
        yield f"{name}={number(figure['value'])}{figure['unit']}"
    if "error" in phase:
        yield "FAILED " + phase["error"][:200]


def main(path: str) -> None:
    with open(path) as file:
        report = json.load(file)
    for phase in report["phases"]:
        if phase["name"] == "warm-up":
            continue
        print(summary(phase), *details(phase))
        if phase["rate"] and len(phase.get("events", [])) > 1:
            print(series(phase))
    audit = report["audit"]
    if audit["failed"]:
        print("audit FAILED", audit["failed"], audit["failures"][0][:300])
    else:
        print("audit passed" if audit["complete"] else "audit unfinished")


if __name__ == "__main__":
    main(sys.argv[1])
