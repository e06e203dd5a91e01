"""The shell blocks of the manual."""

import re
import textwrap

from cluster import REPOSITORY


def get_block(page: str, text: str, replacements: dict[str, str] | None = None) -> str:
    """Return the only shell block of `docs/{page}.md` that contains `text`.

    `replacements` substitutes the example's names and placeholders, as a reader would.
    """
    markdown = (REPOSITORY / f"docs/{page}.md").read_text()
    all_blocks = re.findall(r"^ *```sh\n(.*?)^ *```", markdown, re.MULTILINE | re.DOTALL)
    blocks = [textwrap.dedent(block) for block in all_blocks if text in block]
    assert len(blocks) == 1, f"{len(blocks)} blocks of docs/{page}.md contain {text!r}"
    if not replacements:
        return blocks[0]
    return re.sub("|".join(map(re.escape, replacements)), lambda match: replacements[match[0]], blocks[0])
