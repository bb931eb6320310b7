#!/usr/bin/env python3
"""Says where the CPUs of a benchmark's nodes spent a phase. journal/measurements/where-the-time-goes.md has an example.

    perf record -e cpu-clock -g -F 299 -C 0-4 -- sleep 30
    perf script -F cpu,time,ip,sym | scripts/profile.py --rate 30000
"""

import argparse
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

SQLITE = "computing: SQLite and its C"
REST = "computing: schedulers and the rest"

# A sample belongs to the first part that matches any of its frames.
PARTS = [
    ("waiting: idle", r"^(default_idle|pv_native_safe_halt|poll_idle|intel_idle)"),
    ("computing: collector", r"^runtime\.(gcBgMarkWorker|gcAssistAlloc|bgsweep|GC$|bgscavenge|gcStart)"),
    ("disk: the kernel's files", r"^(ext4_|ksys_fadvise|blk_|loop_|lo_|jbd2|kswapd|wb_workfn|do_fsync|fuse_)"),
    ("sending: links", r"/internal/transport\.\(\*(sender|frameReader)\)"),
    ("computing: lending pages to SQLite", r"/internal/sqlite\.go[A-Z]"),
    (SQLITE, r"/internal/sqlite\._Cfunc"),
    ("computing: sealing", r"/internal/pages\.\(\*Head\)\.Seal"),
    ("computing: the rest of the turn", r"/internal/database\.\(\*(tenant|executor)\)"),
    ("computing: checkpoints, standing by", r"/internal/(pages|replica/files)\."),
    ("sending: clients' sockets", r"^(tcp_|sock_|net_rx_action|do_epoll)"),
    ("sending: clients' TLS", r"^crypto/tls\."),
    ("computing: routing", r"/internal/(route|database)[./]"),
    ("computing: HTTP and tokens", r"/internal/(api|auth)[./]|^net/http\."),
    ("computing: engine, Raft, log", r"/internal/(multiraft|raftlog)[./]|go\.etcd\.io"),
    ("sending: links", r"/internal/transport\."),
]
PATTERNS = [(name, re.compile(pattern, re.MULTILINE)) for name, pattern in PARTS]
HEADING = re.compile(r"\[(\d+)\]\s+([\d.]+):")


class Sample(NamedTuple):
    cpu: int
    time: float
    frames: list[str]
    user_frames: list[str]


def samples(lines: Iterable[str]) -> Iterator[Sample]:
    sample = None
    for line in lines:
        if line.startswith("\t") and sample:
            address, _, name = line.strip().partition(" ")
            sample.frames.append(name)
            if not address.startswith("ffff"):
                sample.user_frames.append(name)
        elif heading := HEADING.search(line):
            if sample:
                yield sample
            sample = Sample(int(heading[1]), float(heading[2]), [], [])
    if sample:
        yield sample


def part_of(sample: Sample) -> str:
    stack = "\n".join(sample.frames)
    for name, pattern in PATTERNS:
        if pattern.search(stack):
            return name
    # C keeps no frame pointers, so its stacks never reach Go's runtime, as those of Go do.
    return SQLITE if sample.user_frames and "runtime." not in stack else REST


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rate", type=float, required=True, help="writes acknowledged a second, over all nodes")
    parser.add_argument("--between", type=float, nargs=2, default=[0, float("inf")], help="times, as perf prints them")
    args = parser.parse_args()
    by_cpu: defaultdict[int, Counter[str]] = defaultdict(Counter)
    for sample in samples(sys.stdin):
        if args.between[0] <= sample.time < args.between[1]:
            by_cpu[sample.cpu][part_of(sample)] += 1
    cpus = [by_cpu[cpu] for cpu in sorted(by_cpu)]
    print(f"{'':38} µs a write  % of each CPU")
    for part in sorted(set[str]().union(*cpus)):
        shares = [counts[part] / counts.total() for counts in cpus]
        print(f"{part:38} {sum(shares) * 1e6 / args.rate:10.1f} ", *(f"{100 * share:5.1f}" for share in shares))


if __name__ == "__main__":
    main()
