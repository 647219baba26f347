"""The steps of docs/internals/certificate-format.md.

`form` reads a file, and `document` checks it with `bound`, `event`, `log` and `report`. `history` compares several
files, `package` checks a folder, and `claims` says what an accepted file shows.
"""
