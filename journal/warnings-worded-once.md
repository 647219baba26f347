# The server words each warning once

## The problem

Four places put an answer's counts into words: the command line, the console, a certificate's verdict and the PostgreSQL notice. Each had its own list.
The console's lacked [netted rows](bugs/console-omits-a-warning.md), and a reconciliation's reply lacked the differences that were set aside. The native
coin had five wordings. Three more warnings were about to be added, each in all of these places.

## Options

| Option | For | Against |
|---|---|---|
| Keep the counts, and test that each client shows them all | No change to the replies | Every new warning is still written four times |
| Send objects with a `kind`, a `count` and a `text` | Clients can add up pages, and link by kind | A reconciliation and `certify` already had `warnings` as a list of strings, which programs read |
| **Send strings** | It is the released form. A client shows a warning that it has never heard of | Pages' counts are inside the text |

Strings won. The words are in `ledger::warning`, beside the `Stamp`, since answers, the command line and certificates all depend on that crate.
The first plan was the crate `api`, which `holdings` and `evidence` do not use. A policy's warnings are in `Materiality::warnings`, since they need money.

The command line adds up pages' counts as it did, and calls the same function for the words. The console cannot, so it adds the counts of lines that are
otherwise equal. That is why every counted warning has one form, `What: N. Why.`

## What is still said twice

The Python verifier shares no code with LedgerProof on purpose, and has its own words. A test requires as many warnings from both.

## SQL

At first a query had one warning, with no count, of whatever rows it had read. [It now has those of its calls](warnings-of-a-query.md).
