"""The shell blocks of a page of the manual."""

import re
import textwrap
from pathlib import Path

from cluster import REPOSITORY


class Page:
    def __init__(self, path: Path) -> None:
        self.blocks: dict[str, list[str]] = {}
        heading = ""
        for match in re.finditer(r"^#+ ([^\n]+)|^ *```sh\n(.*?)^ *```", path.read_text(), re.MULTILINE | re.DOTALL):
            if match[1]:
                heading = match[1]
            else:
                self.blocks.setdefault(heading, []).append(textwrap.dedent(match[2]))

    def get_block(self, heading: str, text: str, replacements: dict[str, str] | None = None) -> str:
        """Return the only block below `heading` that contains `text`.

        `replacements` substitutes the example's names and placeholders, as a reader would.
        """
        blocks = [block for block in self.blocks[heading] if text in block]
        assert len(blocks) == 1, f"{len(blocks)} blocks below {heading!r} contain {text!r}"
        if not replacements:
            return blocks[0]
        return re.sub("|".join(map(re.escape, replacements)), lambda match: replacements[match[0]], blocks[0])


RUNBOOK = Page(REPOSITORY / "docs/runbook.md")
DEPLOYMENT = Page(REPOSITORY / "docs/deployment.md")
