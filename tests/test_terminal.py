"""The prompt, progress bars, completions and `program check`."""

import json
import os
import pty
import select
import signal
import subprocess
import termios
import time

import pytest
from cluster import BINARY, INVALID_INPUT, REPOSITORY, TIMEOUT_SECONDS

ENDLESS_QUERY = "WITH RECURSIVE r AS (SELECT 1 AS n UNION ALL SELECT n FROM r) SELECT count(*) FROM r"
EXAMPLES = REPOSITORY / "examples/programs"
COMPILED_EXAMPLES = REPOSITORY / "crates/restow-sandbox/tests/programs/fixtures"


class Terminal:
    def __init__(self, command: list[str], state_directory):
        self.descriptor, child_descriptor = pty.openpty()
        termios.tcsetwinsize(child_descriptor, (24, 200))
        environment = os.environ | {"TERM": "xterm", "XDG_STATE_HOME": str(state_directory)}
        self.process = subprocess.Popen(
            command, env=environment, preexec_fn=lambda: os.login_tty(child_descriptor)
        )
        os.close(child_descriptor)
        self.output = b""

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()
        os.close(self.descriptor)

    def wait_for_text(self, text: str):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while text.encode() not in self.output:
            assert select.select([self.descriptor], [], [], max(deadline - time.monotonic(), 0))[0], (
                self.output
            )
            self.output += os.read(self.descriptor, 65536)
        self.output = self.output.split(text.encode(), 1)[1]

    def send_keys(self, keys: str):
        os.write(self.descriptor, keys.encode())

    def enter_input(self, keys: str, *expected_texts: str):
        self.wait_for_text("restow> ")
        self.send_keys(keys)
        for text in expected_texts:
            self.wait_for_text(text)


def test_the_prompt_runs_cancels_and_remembers_statements(cluster, tmp_path):
    with Terminal(cluster.build_command("sql"), tmp_path) as terminal:
        terminal.enter_input("SELECT nonsense;\r", "InvalidInput")
        terminal.enter_input(f"{ENDLESS_QUERY};\r", "scanned")
        terminal.send_keys("\x03")
        terminal.wait_for_text("cancelled")
        terminal.enter_input("SELECT ';' AS s,\r6 * 7 AS n;\r", "| ; | 42 |", "1 row")
        terminal.enter_input("\x04")
        assert terminal.process.wait(TIMEOUT_SECONDS) == 0
    with Terminal(cluster.build_command("sql"), tmp_path) as terminal:
        terminal.enter_input("\x1b[A\r", "| ; | 42 |")


def test_the_prompt_runs_each_of_the_lines_that_arrive_at_once(cluster, tmp_path):
    with Terminal(cluster.build_command("sql"), tmp_path) as terminal:
        # They exceed the editor's buffer of 1,024 bytes.
        lines = "".join(f"SELECT {number} + 1000 AS n /* {'x' * 80} */;\r" for number in range(20))
        terminal.enter_input(lines, *(f"| {number + 1000} |" for number in range(20)))


def test_a_cancellation_discards_the_lines_after_its_statement(cluster, table_name, tmp_path):
    with Terminal(cluster.build_command("sql"), tmp_path) as terminal:
        terminal.enter_input(f"{ENDLESS_QUERY};\rCREATE TABLE {table_name} (a INT);\r", "scanned")
        terminal.send_keys("\x03")
        terminal.wait_for_text("cancelled")
        terminal.enter_input("SELECT 6 * 7 AS n;\r", "| 42 |")
    assert table_name not in cluster.fetch_column("SHOW TABLES")


@pytest.mark.parametrize("padding_line_count", [0, 30])
def test_an_error_discards_the_lines_after_its_statement(cluster, table_name, tmp_path, padding_line_count):
    # With the padding, the lines exceed the editor's buffer of 1,024 bytes. The kernel splits a write of
    # over 2,048 bytes, so the process is stopped until the write has ended.
    lines = f"SELECT 1 /* {'x' * 60} */;\r" * padding_line_count + f"CREATE TABLE {table_name} (a INT);\r"
    with Terminal(cluster.build_command("sql"), tmp_path) as terminal:
        terminal.wait_for_text("restow> ")
        terminal.process.send_signal(signal.SIGSTOP)
        os.waitpid(terminal.process.pid, os.WUNTRACED)
        terminal.send_keys(f"SELECT nonsense;\r{lines}")
        terminal.process.send_signal(signal.SIGCONT)
        terminal.wait_for_text("InvalidInput")
        terminal.enter_input("SELECT 6 * 7 AS n;\r", "| 42 |")
    assert table_name not in cluster.fetch_column("SHOW TABLES")


def test_progress_is_not_drawn_without_a_terminal(cluster):
    process = cluster.run_command("sql", ENDLESS_QUERY, "--timeout", "1s", expected_code=6)
    assert process.stderr.startswith(b"error") and process.stderr.count(b"\n") == 1


def test_a_statement_is_read_from_a_pipe(cluster):
    command = cluster.build_command("sql", "--format", "csv")
    assert subprocess.check_output(command, input=b"SELECT\n1 AS n;\n", timeout=TIMEOUT_SECONDS) == b"n\n1\n"


def test_bash_completes_commands_and_options():
    script = subprocess.check_output([BINARY, "completions", "bash"], text=True)
    script += "COMP_WORDS=(restow append --deci); COMP_CWORD=2;"
    script += '_restow restow --deci append; echo "${COMPREPLY[@]}"'
    assert subprocess.check_output(["bash"], input=script, text=True) == "--decimal-mark\n"


@pytest.mark.parametrize(
    ("path", "arguments", "expected"),
    [
        (EXAMPLES / "is_warm.wat", [], None),
        (EXAMPLES / "cold_chain.wat", ["-1.5", "60", "3"], True),
        (EXAMPLES / "starts_with.wat", ["'0123'", "'02'"], False),
        (COMPILED_EXAMPLES / "geofence.wasm", ["53", "4"], True),
        (COMPILED_EXAMPLES / "has_word.wasm", [], None),
        (COMPILED_EXAMPLES / "has_word.wasm", ["at_depot", "DEPOT"], True),
        (COMPILED_EXAMPLES / "spoilage.wasm", ["25", "1", "vaccine"], False),
        (COMPILED_EXAMPLES / "spoilage.wasm", ["25", "4", "vaccine"], True),
    ],
)
def test_program_check_calls_a_program_without_a_cluster(path, arguments, expected):
    report = json.loads(subprocess.check_output([BINARY, "program", "check", path, *arguments, "--json"]))
    assert report["verdict"] is expected and report["parameters"]


@pytest.mark.parametrize(
    ("body", "arguments", "expected_text"),
    [
        ('(func (export "keep") (result i32) (i32.const 1))', [], "filter"),
        ('(func (export "filter") (param i64) (result i32) unreachable)', ["1"], "unreachable"),
        ('(func (export "filter") (param i64) (result i32) (i32.const 1))', ["1.5"], "Float64"),
    ],
)
def test_program_check_names_the_problem(tmp_path, body, arguments, expected_text):
    (tmp_path / "bad.wat").write_text(f"(module {body})")
    command = [BINARY, "program", "check", tmp_path / "bad.wat", *arguments]
    process = subprocess.run(command, capture_output=True, text=True)
    assert (process.returncode, process.stdout) == (INVALID_INPUT, "")
    assert "bad.wat" in process.stderr and expected_text in process.stderr


@pytest.mark.parametrize("format_name", ["table", "csv", "json", "jsonl"])
def test_text_cannot_control_the_terminal(cluster, tmp_path, format_name):
    text = "a\x1b]0;title\x07\x9b2J\u202e"
    query = f"""SELECT '{text}' AS "{text}", ['{text}'] AS list, 'END' AS last_value"""
    with Terminal(cluster.build_command("sql", query, "--format", format_name), tmp_path) as terminal:
        output = b""
        while b"END" not in output:
            output += os.read(terminal.descriptor, 65536)
    assert output.count(b"\\u009b2J") == 3
    assert not [sequence for sequence in ["\x1b]", "\x07", "\x9b", "\u202e"] if sequence.encode() in output]


def test_names_in_reports_and_errors_are_escaped(cluster, table_name, tmp_path):
    path = tmp_path / "\x1b[2J.csv"
    path.write_text("id\n1\n")
    output = cluster.run_command("append", table_name, path, "--create", "--id", "\x1b[2J").stdout
    output += cluster.run_command("append", table_name, f"{path}.missing", expected_code=INVALID_INPUT).stderr
    assert b"\x1b" not in output and output.count(b"\\u001b[2J") == 3
