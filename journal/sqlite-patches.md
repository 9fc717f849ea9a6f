# Patching SQLite

## Problem

A sed script changed the amalgamation in 135 places, and a list of strings checked that each insertion appeared. On SQLite 3.55, 119 of the expressions would still have applied,
whatever had changed around them. Nothing said which test covered which edit, or which edits a newer SQLite makes needless.

## Options

| Option | Result |
|---|---|
| A fork of the amalgamation in the repository | Rejected: 9 MB of third-party source, in which our edits are invisible. |
| Patches that must also match their line numbers | Rejected: an edit of one patch would rewrite the headers of every later one. |
| Patches with three lines of context and no fuzz | Rejected: most hunks need less, and nothing shows that three suffice where SQLite repeats itself. |
| Patches with no fuzz, and the least context that matches once | Chosen. 56 patches had 286 lines of context. Applying them takes 1 to 3 s. |

## The conversion

The sed script was split into 56 groups of rules, which were applied cumulatively. The last stage was byte-identical to the script's output. Insertions then got lines of their own,
and the marker comments of the old check were removed. Clang's raw lexer gave the same 1,170,548 tokens for the script's output and for the patched file.
That comparison caught a first `apply-patches` that stopped at the first empty line of `series` and applied nothing.

The patches showed one accident: the expression for the interpreter's `switch` also matched two nested ones in the arithmetic instructions. Those calls are removed.

## The source

Only Debian's unstable suite has 3.53.4, and no suite has a newer version, so a fresh build would fail once it moves on. sqlite.org keeps old releases, but it was not reachable here,
and Debian repacks the archive, so the checksum of either archive could not cover both. The pin is therefore a hash of the 2,205 files that SQLite's `manifest` lists, and of its three
manifest files. In Debian's tree, each listed file has the hash that the manifest states, and the manifest has the hash in `SQLITE_SOURCE_ID`. So it is the upstream check-in.
The fallback was tested with a zip of that tree on a loopback server. The URL follows the site's naming scheme and has never been requested.
