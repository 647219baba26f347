"""Checks LedgerProof certificates, proofs and packages by the steps in docs/internals/certificate-format.md.

It shares no code with LedgerProof. Exits 0 if every file is accepted, 1 if one is rejected, and 2 on an error.
"""

import argparse
import re
import sys
from pathlib import Path

try:
    from checks.basics import Json, Rejected, require
    from checks.claims import claims
    from checks.continuity import discontinuities
    from checks.document import Keys, read, verify
    from checks.history import check_no_conflict, is_one_log
    from checks.package import verify_package, warnings_of_breaks
except ImportError as missing:
    # Left to itself, Python would exit with the 1 that stands for a rejection.
    advice = "keep the folder checks beside this program, and install the packages blake3 and cryptography"
    print(f"error: {missing}: {advice}", file=sys.stderr)
    sys.exit(2)


def key(argument: str) -> bytes:
    if not re.fullmatch("(0[xX])?[0-9a-fA-F]{64}", argument):
        raise argparse.ArgumentTypeError(f"{argument!r} is not a key, which has 64 hexadecimal digits")
    return bytes.fromhex(argument[-64:])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path, help="a certificate, a proof, or a package's folder")
    parser.add_argument("--chain-key", required=True, type=key, action="append")
    parser.add_argument("--cluster-key", required=True, type=lambda it: [*map(key, it.split(","))], action="extend")
    parser.add_argument("--one-log", action="store_true", help="several files must always belong to one log")
    arguments = parser.parse_intermixed_args()
    if len(arguments.chain_key) > 1:
        parser.error("a chain has one key")
    # The first file that is not accepted decides the status.
    keys, lines, status = Keys(arguments.chain_key[0], arguments.cluster_key), [], 0
    documents: list[Json] = []
    for name in arguments.files:
        try:
            document, *listed = verify_package(name, keys) if name.is_dir() else [verify(read(name), keys)]
            documents += [document, *listed]
            said = warnings_of_breaks(name) + claims(document, listed if name.is_dir() else None)
            lines.append(f"ACCEPTED: {name}\n{said}")
        except (OSError, MemoryError, UnicodeEncodeError) as error:
            print(f"error: cannot check {name}: {error}", file=sys.stderr)
            status = status or 2
        except (Rejected, ValueError) as reason:
            lines.append(f"REJECTED: {name}: {reason}")
            status = status or 1
    if status == 0:
        try:
            for chain_id in {document["chain_id"] for document in documents}:
                check_no_conflict([document for document in documents if document["chain_id"] == chain_id])
            advice = (
                "add what `ledgerproof prove link` makes from the certificates or whole packages, or verify each alone"
            )
            require(is_one_log(documents), f"nothing links the files into one log: {advice}")
            lines += [f"WARNING: {line}." for line in discontinuities(documents)]
        except Rejected as reason:
            lines, status = [f"REJECTED: {reason}"], 1
    print("\n".join(lines))
    return status


if __name__ == "__main__":
    sys.exit(main())
