"""Node processes on loopback, each with limits of memory and of disk reads. It needs root and cgroup v1."""

import json
import os
import subprocess
import time
import uuid
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

CONTROLLERS = ("memory", "blkio")
STARTUP_TIMEOUT_SECONDS = 180
IDLE_SECONDS = 6
MAX_IDLE_BYTES = 3_000_000


def wait_until(description: str, is_done: Callable[[], bool], timeout_seconds: float) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout_seconds} s while waiting until {description}")
        time.sleep(0.2)


def find_block_device(directory: Path) -> str:
    """Returns `major:minor` of the whole disk that holds `directory`, since blkio rejects a partition."""
    device = directory.stat().st_dev
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve()
    return ((path.parent if (path / "partition").exists() else path) / "dev").read_text().strip()


class LimitedCluster:
    def __init__(self, binary: Path, directory: Path, node_count: int, base_port: int, cgroup_root: Path):
        self.binary = binary
        self.directory = directory
        self.names = [f"node{number}" for number in range(1, node_count + 1)]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.cgroup_root = cgroup_root
        self.cgroup_prefix = f"restow-{uuid.uuid4().hex[:8]}"
        self.device = find_block_device(directory)
        self.cluster_file = directory / "config/cluster.json"
        if not self.cluster_file.exists():
            nodes = [f"{name}=127.0.0.1:{base_port + index}" for index, name in enumerate(self.names)]
            self.run_command("cluster", "init", *nodes, "--output-dir", self.cluster_file.parent)

    def get_cgroup(self, controller: str, name: str) -> Path:
        return self.cgroup_root / controller / f"{self.cgroup_prefix}-{name}"

    def run_command(self, *arguments: object, check: bool = True) -> str:
        environment = {**os.environ, "RESTOW_CLUSTER": str(self.cluster_file)}
        command = list(map(str, [self.binary, *arguments]))
        return subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True, check=check).stdout

    def read_json(self, *arguments: object) -> Any:
        return json.loads(self.run_command(*arguments, "--json", check=False) or "{}")

    def update_config(self, **settings: object) -> None:
        """The nodes read it at their next start."""
        config_file = self.cluster_file.with_name("nodes.json")
        config_file.write_text(json.dumps({**json.loads(config_file.read_text()), **settings}))

    def start_nodes(self, memory_bytes: int, *node_options: str) -> None:
        """`memory_bytes` of each node include its page cache. A node derives its default limit from them."""
        for name in self.names:
            cgroups = [self.get_cgroup(controller, name) for controller in CONTROLLERS]
            for cgroup in cgroups:
                cgroup.mkdir()
            (cgroups[0] / "memory.limit_in_bytes").write_text(str(memory_bytes))
            script = "".join(f'echo $$ > "{cgroup}/cgroup.procs" && ' for cgroup in cgroups) + 'exec "$@"'
            options = ["--config", self.cluster_file.with_name("nodes.json"), "--name", name]
            options += ["--data-dir", self.directory / name, "--exit-on-stdin-close", *node_options]
            command = list(map(str, ["sh", "-c", script, "sh", self.binary, "node", *options]))
            with open(self.directory / f"{name}.log", "a") as log_file:
                self.processes[name] = subprocess.Popen(command, stdin=subprocess.PIPE, stderr=log_file)
        # Without a rule, blkio counts no request.
        self.limit_reads(0, 0)
        wait_until(
            "every node is ready", lambda: self.read_json("status").get("is_healthy"), STARTUP_TIMEOUT_SECONDS
        )

    def stop_nodes(self) -> None:
        for name, process in self.processes.items():
            with process:
                process.kill()
            for controller in CONTROLLERS:
                self.get_cgroup(controller, name).rmdir()
        self.processes.clear()

    def limit_reads(self, reads_per_second: int, bytes_per_second: int) -> None:
        """Sets the limits of each node. 0 removes a limit."""
        for name in self.names:
            for unit, limit in [("iops", reads_per_second), ("bps", bytes_per_second)]:
                rule_file = self.get_cgroup("blkio", name) / f"blkio.throttle.read_{unit}_device"
                rule_file.write_text(f"{self.device} {limit}")

    def wait_until_idle(self) -> None:
        """Waits until the nodes have finished their merges, which would count as the reads of queries."""

        def is_idle() -> bool:
            start_usage = self.read_usage()
            time.sleep(IDLE_SECONDS)
            return (self.read_usage() - start_usage)["written_bytes"] < MAX_IDLE_BYTES

        wait_until("the nodes write nothing", is_idle, 300)

    def list_files(self) -> list[Path]:
        walks = (os.walk(self.directory / name) for name in self.names)
        return [Path(parent, name) for walk in walks for parent, _, names in walk for name in names]

    def sum_disk_bytes(self) -> int:
        byte_count = 0
        for path in self.list_files():
            with suppress(FileNotFoundError):
                byte_count += path.stat().st_blocks * 512
        return byte_count

    def cache_files(self) -> None:
        for path in self.list_files():
            with suppress(FileNotFoundError), open(path, "rb") as file:
                while file.read(1 << 20):
                    pass

    def evict_files(self) -> None:
        """Removes the nodes' files from the page cache."""
        for path in self.list_files():
            with suppress(FileNotFoundError), open(path, "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def read_usage(self) -> Counter[str]:
        """Returns `reads`, `read_bytes`, `written_bytes` and `heap_bytes`, summed over the nodes."""
        usage: Counter[str] = Counter()
        for name, process in self.processes.items():
            for key, file_name in [("reads", "io_serviced"), ("read_bytes", "io_service_bytes")]:
                text = (self.get_cgroup("blkio", name) / f"blkio.throttle.{file_name}").read_text()
                lines = [line for line in text.splitlines() if line.startswith(f"{self.device} Read")]
                usage[key] += sum(int(line.split()[2]) for line in lines)
            memory = (self.get_cgroup("memory", name) / "memory.stat").read_text().split()
            usage["heap_bytes"] += int(memory[memory.index("rss") + 1])
            if process.poll() is None:
                counters = Path(f"/proc/{process.pid}/io").read_text().split()
                usage["written_bytes"] += int(counters[counters.index("write_bytes:") + 1])
        return usage
