# Journal

One entry for each design decision: the problem, the options with their numbers, and what went wrong on the way. Figures
here compare designs as they stood then. An entry that a later decision reversed says so at its top. The product's own are in [docs/performance.md](../docs/performance.md).

[outcomes](outcomes.md) lists the bugs that have been reported against 0.3.0 or since. [bugs](bugs) has an entry for each that was worked on: who
found it, its cause, the fix and the wrong guesses.

## The chain

- [header-commitments](header-commitments.md): what a header must commit to for a gap to be named cheaply
- [chain-generator](chain-generator.md): generating any of 45 million blocks without the ones before it
- [fuzzing-chain-and-certificates](fuzzing-chain-and-certificates.md): what fuzzing the wire form and certificates found
- [packed-codec](packed-codec.md): sending blocks for a quarter of zstd's CPU
- [ethereum](ethereum.md): one seam for two chains, what vouches for each stored value, and the finality signer
- [pacing-an-endpoint](pacing-an-endpoint.md): using an allowance that nobody announces, over 288 kinds of limit
- [known-chains](known-chains.md): which chains are taken, and why the warning is derived from the chain's ID
- [base-and-bnb](base-and-bnb.md): deposits in three forms, and a tip that is thousands of blocks above finality
- [minted-items](minted-items.md): flows of items, and keeping the chains of earlier profiles

## The ledger

- [ledger-core](ledger-core.md): leases, commits and W as a pure state machine
- [stored-formats](stored-formats.md): upgrading a replicated log, funds as changes, and digests of versions
- [consensus](consensus.md): who runs Raft, how 400 other nodes follow, and how fast a leader is replaced
- [routine-stops](routine-stops.md): what SIGTERM does, why empty volumes found no cluster, and alerts for each chain
- [restart-rule](restart-rule.md): keeping a member with an older disk from losing acknowledged writes
- [older-disks](older-disks.md): several older disks at once, finding what they lost without a hash chain, and syncs that say "no room"
- [record](record.md): why the record is the ledger's own log, why each start is a new Raft member, the model, and the costs. It reverses the two above
- [members-go-by-progress](members-go-by-progress.md): making a member that answers and gets nothing done count as a dead one
- [register-of-breaks](register-of-breaks.md): keeping what people say in files of the store, making each entry once, and why a break stands apart in each period
- [room-for-indexes](room-for-indexes.md): indexes before events and in two zones, an even deal of shards, and a refill that yields
- [zones](zones.md): who votes, where copies may be, and how much room repair leaves when a zone is lost
- [reads-by-voters](reads-by-voters.md): confirming reads while the leader is silent
- [catalogue-at-scale](catalogue-at-scale.md): fewer segments, no walks, and mirrors that keep their state
- [calls-between-nodes](calls-between-nodes.md): heartbeats and large uploads on one port
- [replacing-a-leader](replacing-a-leader.md): voters compare the leader with one another, and three options that were not built
- [large-imports](large-imports.md): five million wallets in one change
- [relay-tickets](relay-tickets.md): why no ring of mirrors can wait for each other
- [mirrors-go-by-progress](mirrors-go-by-progress.md): one rule of pace for relays and members, and the runs of crowds
- [restart-under-load](restart-under-load.md): overlapping the steps of a founding, and a first snapshot that each member makes itself
- [restore-at-size](restore-at-size.md): an overlapped roll call that was taken back, what a question fetches from a bucket, and one window for questions, scans and the refill

## The archive

- [archive](archive.md): why "absent" needs a marker, which key encrypts it, and finding a log's end in three listings
- [restore-from-the-archive](restore-from-the-archive.md): what is left of a backup, asking whether the old cluster is alive, and rehearsals
- [query-log-in-the-archive](query-log-in-the-archive.md): streams in two zones, marks that show a loss, and rounds in the archive
- [archive-cost](archive-cost.md): the lag and the requests that the archive adds
- [history-in-the-archive](history-in-the-archive.md): writing straight to the archive, the ways to lose a file, and the cost
- [query-log-marks-on-witnesses](query-log-marks-on-witnesses.md): a tenth of the writes for a weaker promise, not adopted
- [race-between-machines](race-between-machines.md): three ways to write to a bucket against 0.4.0, and why the quickest is not the default
- [figures-of-0.6.0](figures-of-0.6.0.md): what 0.5.0 and 0.6.0 measured on one machine and on six
- [where-the-time-goes](where-the-time-goes.md): 11B events with the index by account, beside the limit of the machines
- [fewer-requests](fewer-requests.md): shared looks at the record, and marks in batches, with the monthly cost
- [query-log-copies](query-log-copies.md): the query log's copies, and its share of each disk
- [one-list-of-what-must-be-kept](one-list-of-what-must-be-kept.md): why `status`, `check`, `backup` and `restore` share one list, and why good news needs a look at the archive.
- [rotating-the-archives-key](rotating-the-archives-key.md): a ring of keys works, and why no new key can shut out a removed query node and still admit earlier backups

## Ingest

- [backfill-ranges](backfill-ranges.md): cutting history into ranges from estimates that may be wrong
- [source-cost](source-cost.md): what compression and hashing cost when fetching
- [backfill-cost](backfill-cost.md): why a whole cluster spent more than the sum of its stages
- [copy-cost](copy-cost.md): threads of their own for copies, BBR's pacing, TLS records of our own that were not worth it, and what did not help
- [sealing-cost](sealing-cost.md): why an idle machine was slower, and four ways to build a dictionary
- [sealing-in-short-loops](sealing-in-short-loops.md): a backfill's profile against the roofline, buffers that were never reused, hashing abreast, and the runs against 0.2.0
- [idle-cores](idle-cores.md): what a large cluster waited for, and sharing ranges among unequal endpoints
- [tip](tip.md): following forks with one step that keeps no memory
- [gaps](gaps.md): naming a missing event when the source controls the evidence
- [status](status.md): lost segments, an unknown lag, and false gaps beside a lying endpoint
- [abi-binding](abi-binding.md): which of two ABIs with one signature reads a contract
- [anti-join](anti-join.md): a decoding check that can fail
- [maintenance-jobs](maintenance-jobs.md): one runner for background work
- [contract-dictionary](contract-dictionary.md): why contracts' IDs live in the ledger, and how they are chosen
- [transcoding](transcoding.md): packed blocks straight into columns, and why sealing did not get faster
- [backfill-in-format-3](backfill-in-format-3.md): the whole backfill against 0.4.0, and where its time goes
- [worker-costs](worker-costs.md): a tenth less CPU in the worker, and why fewer instructions gained so little
- [page-faults](page-faults.md): a backfill's heap, allocators, huge pages and fewer ranges under way

## Storage

- [segment-format](segment-format.md): the first layout of stored events, and where its bytes went
- [pages-that-stand-alone](pages-that-stand-alone.md): the second, with dictionaries for each page, and the size of a page
- [derived-tables](derived-tables.md): whether decoded tables are stored or built on reading
- [storage](storage.md): writing, reading, collecting and repairing copies
- [placement](placement.md): which stores get a file, between quick repair and few sets of holders
- [copy-sets](copy-sets.md): few fixed sets of holders, so that ten paused nodes seldom hide a file, and what they cost between machines
- [erasure-coding](erasure-coding.md): three copies against 4+1 and 4+2, priced and then raced between machines
- [format-3](format-3.md): a quarter fewer bytes by IDs, pointers and 4-bit codes, and why it is not Parquet
- [small-reads](small-reads.md): leaves of 4 KiB under the same hash
- [locator-owners](locator-owners.md): one call for a look-up, and 40-bit keys
- [idle-stores](idle-stores.md): greetings only from busy nodes, and a start that reads no sizes

## Answers

- [locator](locator.md): finding the pages of any wallet or transaction, and merging an index that no node sees whole
- [index-by-account](index-by-account.md): the whole design of the index by account, and its first figures. It replaces most of the holdings index below
- [upgrade-to-0.7.0](upgrade-to-0.7.0.md): the time and the disk that the index takes in an upgrade, and what this release's stored data has
- [account-runs](account-runs.md): proving that a run of legs is whole, and keeping runs few
- [lone-runs](lone-runs.md): first runs with one copy against several under four faults, every byte that is still sent, and the limit anew
- [sick-workers](sick-workers.md): racing a job's holder in place of timing it out, and how a node learns that it is the sick one
- [matrix-of-sick-nodes](matrix-of-sick-nodes.md): scenarios with one sick node in each role, hanging a disk without root, and what they cannot show
- [backfill-phases](backfill-phases.md): the order of merges, waves of sums, and a model of the schedule at full size
- [one-machine](one-machine.md): the size of a small cluster's runs, judging writes by progress, threads' memory, and the cipher
- [after-a-backfill](after-a-backfill.md): why holdings wait just after W, and what a giant's jobs may have waited for
- [account-format](account-format.md): what a leg costs in bytes and CPU, and lanes for busy accounts
- [account-backfill](account-backfill.md): what that index costs a backfill, first runs that stay with their writers, and the zero address
- [backfill-stragglers](backfill-stragglers.md): one slow server of a bucket, merges during a backfill, and smaller last runs
- [holdings-index](holdings-index.md): a fund's balances at any block, and whether to index every account
- [fund-sums](fund-sums.md): large funds' sums from the index by account, and why sealing no longer writes them
- [sums-in-one-pass](sums-in-one-pass.md): why funds' sums wait for merges and read each run once, and the one rule for waiting
- [busiest-funds](busiest-funds.md): why the hottest wallets' sums filled three stores, replies that are withheld, and jobs that divide by bytes
- [answers-from-accounts](answers-from-accounts.md): a fund's postings from its wallets' legs, work that questions share, and pages that cost by their rows
- [imports-and-recounts](imports-and-recounts.md): patches that cost by what an import changes, ABIs that pause nothing, and auditing sums
- [giant-imports](giant-imports.md): a large patch made in strips along the folds, and new funds' scans that give way to questions
- [account-proof](account-proof.md): auditing every leg of the index by account, and the index in the simulation and the scenarios
- [index-costs](index-costs.md): what the marks cost on the main figure's clock, and what was cut
- [holdings-at-scale](holdings-at-scale.md): folding ahead of W, and which nodes sum a question
- [answers-by-size](answers-by-size.md): any wallet by its located pages, giants in shards of tokens, and books from disk
- [cost-of-a-row](cost-of-a-row.md): what a row of holdings costs the node that is asked, large answers beside small ones, and whether keepers earn their place
- [undecoded-counts](undecoded-counts.md): keeping counts of undecoded events repeatable as ABIs are added
- [marks-and-rules](marks-and-rules.md): warnings that no ABI removes, and rules that cost nothing to change
- [standard-events](standard-events.md): which events show a contract to be a token, and what a replay can count of them
- [books-and-wallets](books-and-wallets.md): wallets that a fund does not own, or shares
- [reading-files](reading-files.md): unknown columns, units and totals, without guessing
- [files-that-fail-closed](files-that-fail-closed.md): titles, split numbers, cut digits and formulas, refused by one rule
- [query-bounds](query-bounds.md): finding the limits in a query that reach past W
- [limits-fail-closed](limits-fail-closed.md): refusing every limit that is not shown to be within W
- [watermark-rule](watermark-rule.md): a list of allowed uses of a block or a time, in place of guessing at a period's end
- [exact-numbers](exact-numbers.md): 256-bit amounts in SQL with no rounding
- [distributed-scans](distributed-scans.md): running scans where the data is
- [distributed-joins](distributed-joins.md): joins and groups in stages that outlive a node, and why not `datafusion-distributed`
- [sql-against-postgres](sql-against-postgres.md): holding SQL to PostgreSQL's answers
- [postgres-types](postgres-types.md): PostgreSQL's types for sums and parts of times, with numbers kept in JSON
- [session-time-zone](session-time-zone.md): writing a session's time zone into its plan
- [supported-sql](supported-sql.md): one table of what is supported, and everything else refused
- [ties](ties.md): how `LIMIT`, `DISTINCT ON` and windows take the same rows in every run, and still stop early
- [trusting-less](trusting-less.md): taking whole classes of wrong answer out of the SQL optimiser
- [datafusion-56](datafusion-56.md): what the upgrade mended and broke, and each of DataFusion's later fixes tried here
- [optimiser-rules](optimiser-rules.md): what each optimiser rule gains, and a check of SQL that needs no PostgreSQL
- [admission](admission.md): turns by measured cost, one memory budget, and stopping work that does not yield
- [prompt-refusals](prompt-refusals.md): fewer turns in an overload, and why time alone cannot tell a queue from slow work
- [retry-budget](retry-budget.md): one token bucket for all hedges, and why a prompt one is free
- [serving-under-load](serving-under-load.md): where a question's time goes, and a short queue for the disk
- [silent-peers](silent-peers.md): why a restart, a lost zone and silent sources cost so many seconds
- [query-memory](query-memory.md): keeping one query from taking a node's memory
- [scan-cost](scan-cost.md): what a SQL scan spends on each event
- [analysts-questions](analysts-questions.md): a benchmark of 33 questions, and what made scans, groups and look-ups cheaper
- [postgres-protocol](postgres-protocol.md): the server, its catalogue, and a transaction's bound
- [proof-scheme](proof-scheme.md): what a certificate proves, and with which accumulator
- [large-certificates](large-certificates.md): books named by their digest, proofs of a date's cut-off, and one replay for many files
- [what-a-certificate-discloses](what-a-certificate-discloses.md): each member of the file, and who should see it
- [conflicting-histories](conflicting-histories.md): rejecting files of two histories without rejecting honest ones, and the exported dispute
- [query-log](query-log.md): keeping the record of a question through the loss of its node, naming what it may lack, and merging it
- [requests](requests.md): when a request's sender is confirmed
- [console](console.md): a console with no build step
- [cut-exports](cut-exports.md): keeping an export that fails midway from passing for a whole one
- [index-by-contract-id](index-by-contract-id.md): the holdings index in half the bytes, with items
- [cost-of-sums](cost-of-sums.md): groups by IDs and runs, packed shuffles, and why DuckDB is still ahead
- [plan-cache](plan-cache.md): which plans can safely serve another hash
- [fixed-cost-of-a-question](fixed-cost-of-a-question.md): fewer calls to confirm a view, and two ideas that failed
- [fixed-cost](fixed-cost.md): look-ups without a change of thread, and why movements cannot be exported faster from pages
- [encoded-aggregates](encoded-aggregates.md): sums on runs, IDs and 128-bit amounts
- [cost-of-a-wallet](cost-of-a-wallet.md): where a look-up's CPU went, and what each change gained
- [account-reads](account-reads.md): the tip without index files, one rule for long scans, and emitters without keepers
- [movements](movements.md): a row by its position, what busy wallets and exports still cost, and SQL by party without the locator
- [table-of-emitters](table-of-emitters.md): why one worker reads the lists of emitters for all, and no question reads them on demand
- [index-by-wallet](index-by-wallet.md): an index sorted by wallet and kept balances, against the locator
- [slow-nodes](slow-nodes.md): going round a node that is slow but alive
- [five-rules-for-periods](five-rules-for-periods.md): a complete list for open tables, `--so-far`, and the mark `final`
- [where-an-export-ends](where-an-export-ends.md): the last block that a file reads, and where to resume
- [warnings-worded-once](warnings-worded-once.md): where warnings are worded, and why they are strings
- [negative-balances](negative-balances.md): which are marked, and the fourth format of certificates
- [limits-against-the-bound](limits-against-the-bound.md): limits are held against the query's own bound
- [warnings-of-a-query](warnings-of-a-query.md): a query has the warnings of its calls
- [keys-of-caches](keys-of-caches.md): what each cache's key must have
- [wallets-below-zero](wallets-below-zero.md): finding the wallets that are below zero
- [suspects](suspects.md): how jobs that know no earlier balance store the wallets that may be below zero
- [owners-and-memory](owners-and-memory.md): how every task gets an owner, what waits for memory and what is refused, and why questions have no single counter.
- [lists-in-memory](lists-in-memory.md): what funds and tokens really take on each node, and why an import asks the nodes first

## An auditor's work

- [matching-transactions](matching-transactions.md): what a row may stand for, equal amounts and cut-off
- [materiality](materiality.md): what counts as rounding, and why a certificate lists every difference
- [items](items.md): counting them without changing an earlier answer
- [periods](periods.md): where a closed period lives, and why a node signs its package
- [sign-in](sign-in.md): sessions as leases from the identity provider
- [own-tables](own-tables.md): the types of a user's own columns
- [bi-tools](bi-tools.md): binary COPY, and keeping DuckDB from rounding
- [refresh-tokens-in-batches](refresh-tokens-in-batches.md): keeping long refresh tokens out of the record
- [comparing-by-wallet](comparing-by-wallet.md): where a wallet's balances come from, and how transactions are matched by wallet
- [rules-for-own-tables](rules-for-own-tables.md): scales, totals and the order of text in a user's own tables
- [losses-and-room-of-the-registers](losses-and-room-of-the-registers.md): what a loss takes from the registers, and what they take of a node
- [cleared-needs-a-witness](cleared-needs-a-witness.md): a break is cleared only on a witness
- [one-control-for-changes](one-control-for-changes.md): every change in the console goes through one control
- [who-a-person-is](who-a-person-is.md): accounts, names and the makers of tokens

## Checks and comparisons

- [judging-from-outside](judging-from-outside.md): the oracle and the fault harness
- [simulation](simulation.md): running the real ingest code by seed
- [independent-check](independent-check.md): a second checker, written without reading the source
- [earlier-faults-again](earlier-faults-again.md): every earlier fault tried on the cluster with an archive, and the scripts that passed for a wrong reason
- [mutations](mutations.md): removing each safeguard to see a test fail
- [damaged-input](damaged-input.md): what changed and oversized input did to each new reader, and what rests on a checksum alone
- [build-size](build-size.md): making the binary smaller and its build shorter, without slowing a benchmark
- [test-loop](test-loop.md): one build of the libraries for every test, and test programs side by side
- [baseline](baseline.md): against the first version that ran end to end
- [against-0.1.0](against-0.1.0.md): against the first release, on shapes that were not tuned on
- [against-0.4.0](against-0.4.0.md): where 0.5.0 was slower, and the runs behind some of the manual's limits
- [against-0.5.0](against-0.5.0.md): what the fixes of 0.6.0 cost in speed
- [independent-check-of-0.6.0](independent-check-of-0.6.0.md): the recorded loads, a review of their checker, and leads
- [what-no-check-can-tell](what-no-check-can-tell.md): which wrong answers no program could notice, and which only cost too much to prevent
- [cost-of-the-fixes](cost-of-the-fixes.md): what the fixes since 0.3.0 cost in speed
- [many-machines](many-machines.md): faults on separate machines, scaling, and the full chain
- [full-chain](full-chain.md): 11 billion events on 400 cores, and the curve from 8 nodes to 100
- [eleven-billion-with-indexes](eleven-billion-with-indexes.md): the full chain again, with the locator and a million contracts, and why the speed goal is missed
- [eleven-billion-again](eleven-billion-again.md): the whole test of the full chain, what is still missed, and imports that overloaded it
- [full-size](full-size.md): 11 billion events with a bucket, a zone lost at peak, and why 100 billion did not run
- [overload](overload.md): a lost zone, a restart and a restore behind a throttled bucket, before and after
- [backfill-at-size](backfill-at-size.md): a flood of proposals for the dictionary, loops without AVX-512, and 240 ns that were not found
- [backfill-larger-than-the-disks](backfill-larger-than-the-disks.md): one copy, waiting for room, and turns at a busy bucket
- [questions-in-a-long-history](questions-in-a-long-history.md): funds of millions of items, and unmerged runs
- [independent-check-of-0.5.0](independent-check-of-0.5.0.md): what clients saw while nodes, zones and the archive failed
- [peers](peers.md): against cryo and Envio
- [figures-of-0.3.0](figures-of-0.3.0.md): 400 machines, a flood, and ClickHouse
- [contradictions-in-the-manual](contradictions-in-the-manual.md): where two pages disagreed or a promise had shrunk, and whether the product or the words were wrong
- [manual](manual.md): what was cut from the manual, and a tutorial that runs as a test
- [check-of-the-rules](check-of-the-rules.md): independent tests and reviews of the fixes to 0.6.0, and what they left open
- [independent-check-of-0.7.0-repro](independent-check-of-0.7.0-repro.md): the scripts of 279 earlier faults, and which needed a patch
- [independent-check-of-0.7.0-index](independent-check-of-0.7.0-index.md): the index by account against an oracle of its own, under faults and changing lists
- [independent-check-of-0.7.0-load](independent-check-of-0.7.0-load.md): what clients saw of large wallets, imports, registers and exports while nodes failed
- [independent-check-of-0.7.0-audit](independent-check-of-0.7.0-audit.md): the register of breaks for a fourth time, and the rules for periods, scales, totals and negative balances
- [independent-check-of-0.7.0-last-fixes](independent-check-of-0.7.0-last-fixes.md): all the scripts on the release, and the register for a fifth time
- [against-0.7.0](against-0.7.0.md): questions, the mix and backfill in turn with the last release, and what became dearer
- [against-0.6.0](against-0.6.0.md): the release's backfill and questions beside 0.6.0's and the baseline's
- [review-of-tests-0.7.0](review-of-tests-0.7.0.md): whether the last tests and patches are as strict as before, and could fail by chance
- [dense-benchmarks](dense-benchmarks.md): benchmarks whose wallets are as busy as the target's
- [oracle-in-parts](oracle-in-parts.md): an oracle for 100 billion events
- [independent-check-of-0.8.0](independent-check-of-0.8.0.md): what independent tests found in 0.7.0 and in its fixes, and where their scripts are
