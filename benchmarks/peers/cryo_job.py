"""Runs in cryo's environment: `extract DATASET OPTIONS_JSON`, or `count FOLDER`."""

import json
import os
import sys
from pathlib import Path


def main() -> None:
    # Each job imports only what it needs, since start-up counts in cryo's time.
    match sys.argv[1:]:
        case ["extract", dataset, options]:
            import cryo

            cryo.freeze(dataset, verbose=False, **json.loads(options))
            # The files are complete, and cryo's threads can abort the interpreter as it shuts down.
            os._exit(0)
        case ["count", folder]:
            from pyarrow.parquet import read_metadata

            print(sum(read_metadata(file).num_rows for file in Path(folder).glob("*.parquet")))
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    main()
