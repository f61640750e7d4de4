"""What appends and reorganizations return."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Receipt:
    """An append that is saved, and visible to every query of `version` or later."""

    id: str
    version: int
    row_count: int
    bytes_written: int


@dataclass(frozen=True)
class ContainerOutcome:
    """A reorganization's commit in one container. If it failed, `version` is None and `error` says why."""

    container: int
    version: int | None
    row_count: int
    bytes_written: int
    error: Exception | None


@dataclass(frozen=True)
class Advice:
    """A change that the advisor recommends for a container, or why there is none."""

    container: int
    is_recommended: bool
    explanation: str


@dataclass(frozen=True)
class Report:
    """A reorganization of a table. `items` leaves out the containers with nothing to do."""

    id: str | None
    """None for `organize`, whose commits each have their own id."""
    version: int
    items: tuple[ContainerOutcome, ...]
    advice: tuple[Advice, ...] = ()

    @property
    def row_count(self) -> int:
        """The rows rewritten."""
        return sum(item.row_count for item in self.items)

    @property
    def bytes_written(self) -> int:
        """The bytes uploaded."""
        return sum(item.bytes_written for item in self.items)


@dataclass(frozen=True)
class OrganizeTotals:
    """What a client has done in the background. `bytes_wasted` were uploaded and not committed."""

    review_count: int
    commit_count: int
    conflict_count: int
    failure_count: int
    rows_rewritten: int
    bytes_written: int
    bytes_wasted: int
