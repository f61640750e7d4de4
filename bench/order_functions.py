"""Writes the linker script that places a program's hot functions together. See journal/code-layout.md.

A symbol ends with a hash, which changes with the compiler, the profile and the features. So the script names
a function by its crate and its path, and takes every instance of a generic one in that crate. A function that
is renamed only loses its position. `bench/order` records the profiles and runs this for both programs.
"""

import argparse
import bisect
import re
import subprocess
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

MAX_BYTES = 12 << 20
# Each tier has this many times the bytes of the one before it. Within a tier, the linker keeps its own order.
FIRST_TIER_BYTES = 384 << 10
TIER_GROWTH = 2
# A function is left out unless it has this share of the samples of some profile, and two samples.
MIN_SHARE = 2e-5
# The profiled machine runs only one of these.
KERNEL_PATTERNS = (
    "*restow_format[-.]*(.text.*12avx2_kernels11unpack_tile* .text.*12avx2_kernels19filter_narrow*)"
)

MAP_LINE = re.compile(r"\s*(\w+)\s+\w+\s+(\w+)\s+\d+\s+\S*/(?:lib)?(\w+)[-.][^/\s]*:\((\.text\.[\w$.]+)\)$")
MAPPING_LINE = re.compile(r".*PERF_RECORD_MMAP2? .*\[(\w+)\((\w+)\) @ (\w+).* r-xp (.*)")
SAMPLE_LINE = re.compile(r"\s*\d+\s+(\w+) \((.*)\)$")


class Pattern(NamedTuple):
    crate: str
    sections: str


class Section(NamedTuple):
    address: int
    size: int
    pattern: Pattern


def create_section_pattern(name: str) -> str:
    """Replaces the hash with a wildcard, and likewise the target features of a multiversioned function."""
    name = re.sub(r"(\d+(\w+))\d+\2_\w+_version.*", r"\1*", name)
    return re.sub(r"17h[0-9a-f]{16}E.*", "17h*", name)


def read_sections(link_map: Path) -> list[Section]:
    with link_map.open() as lines:
        matches = filter(None, map(MAP_LINE.match, lines))
        return sorted(
            Section(int(it[1], 16), int(it[2], 16), Pattern(it[3], create_section_pattern(it[4])))
            for it in matches
        )


def iter_sampled_addresses(profile: Path, file_names: list[str]) -> Iterator[int]:
    """Yields offsets in the files with these names. Those of code equal the addresses of the link map."""
    command = ["perf", "script", "--input", str(profile), "--show-mmap-events", "--fields", "pid,ip,dso"]
    mappings = set()
    for line in subprocess.check_output(command, text=True, stderr=subprocess.DEVNULL).splitlines():
        if (mapping := MAPPING_LINE.match(line)) and Path(mapping[4]).name in file_names:
            mappings.add(tuple(int(number, 16) for number in mapping.groups()[:3]))
        elif (sample := SAMPLE_LINE.match(line)) and Path(sample[2]).name in file_names:
            address = int(sample[1], 16)
            for start, length, offset in mappings:
                if start <= address < start + length:
                    yield address - start + offset
                    break


def sum_shares(sections: list[Section], profiles: list[Path], file_names: list[str]) -> dict[Pattern, float]:
    """Gives each profile the same weight."""
    addresses = [section.address for section in sections]
    shares: dict[Pattern, float] = defaultdict(float)
    for profile in profiles:
        samples = iter_sampled_addresses(profile, file_names)
        counts = Counter(sections[bisect.bisect(addresses, address) - 1].pattern for address in samples)
        total = counts.total()
        print(f"{profile}: {total:,} samples")
        for pattern, count in counts.items():
            if count >= max(2, MIN_SHARE * total):
                shares[pattern] += count / total
    return shares


def format_script(sections: list[Section], shares: dict[Pattern, float]) -> str:
    sizes: Counter[Pattern] = Counter()
    for section in sections:
        sizes[section.pattern] += max(section.size, 1)
    groups = defaultdict(list)
    total_bytes = 0
    tier_end = FIRST_TIER_BYTES
    covered_share = 0.0
    for pattern in sorted(shares, key=lambda pattern: -shares[pattern] / sizes[pattern]):
        if total_bytes + sizes[pattern] <= MAX_BYTES:
            total_bytes += sizes[pattern]
            covered_share += shares[pattern] / sum(shares.values())
            while total_bytes > tier_end:
                tier_end *= TIER_GROWTH
            groups[tier_end, pattern.crate].append(pattern.sections)
    print(f"{total_bytes:,} bytes have {covered_share:.1%} of the samples of the hot functions")
    lines = ["/* Written by bench/order_functions.py. */", "SECTIONS { .text.hot : {", "*(.restow_hot_start)"]
    for (_, crate), patterns in sorted(groups.items()):
        lines += [f"*{crate}[-.]*(", *sorted(patterns), ")"]
    return "\n".join([*lines, KERNEL_PATTERNS, "*(.restow_hot_end)", "} } INSERT BEFORE .text;", ""])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profiles", type=Path, nargs="+", help="files of `perf record`")
    parser.add_argument("--map", type=Path, required=True, help="lld's link map of the profiled program")
    parser.add_argument("--file", action="append", required=True, help="a file name of that program")
    parser.add_argument("--output", type=Path, required=True)
    arguments = parser.parse_args()
    sections = read_sections(arguments.map)
    shares = sum_shares(sections, arguments.profiles, arguments.file)
    if not shares:
        raise SystemExit(f"no profile has samples in a file named {' or '.join(arguments.file)}")
    arguments.output.write_text(format_script(sections, shares))


if __name__ == "__main__":
    main()
