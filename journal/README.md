# Journal

One file for each design decision: the problem, the options with their numbers, and what failed. Entries name classes and
packages as they were called at the time; [twelve-packages.md](twelve-packages.md) has today's names. [bugs/](bugs) has a file for each bug.

## Models and tasks

- [Reading and interpreting models](reading-and-interpreting.md)
- [Guards with `or`, `not` and parentheses](guards-with-choices.md)
- [Canonical tasks, and cutting a model into them](canonical-tasks.md)
- [What a revision costs outside the engines](driving-a-revision.md)
- [Comparing a revision with an old model](comparing-with-an-old-model.md)
- [The gate and the grown language](the-gate-and-the-grown-language.md)
- [The gate's contract](the-gates-contract.md)
- [Tool data in PNML that the reader does not know](unknown-tool-data.md)
- [Reading IEC 61499](reading-iec-61499.md)
- [Reading networks as 4diac deploys them](deploying-as-4diac-does.md)
- [Structured Text, compared with FORTE](structured-text-against-forte.md)
- [Generating realistic models of a wanted size](sizing-generated-models.md)

## Reuse and the choice of method

- [Proofs on interfaces](proofs-on-interfaces.md)
- [Symmetry, and progress along a line](symmetry-and-progress.md)
- [Bottom components: `live` without a search](bottom-components.md)
- [Interfaces for other plants](interfaces-for-other-plants.md)
- [Chaining bounds on waits](chaining-bounds-on-waits.md)
- [The stages of a part's way](stages-of-a-parts-way.md)
- [Reading the narrow interfaces and the sorted loops](reading-the-narrow-interfaces.md)
- [Mutants for the late lemmas](mutants-for-the-late-lemmas.md)
- [The cost of the proofs](the-cost-of-the-proofs.md)
- [A second reading of the proofs](second-reading-of-the-proofs.md)
- [A third reading of the proofs](third-reading-of-the-proofs.md)
- [Reading the lemmas on progress](reading-the-lemmas-on-progress.md)
- [Kept graphs, and stages of a keep group](kept-graphs.md)
- [Lemmas for clusters of modes](lemmas-for-clusters-of-modes.md)
- [Composing steps that can be missed](composing-missed-steps.md)
- [Finding a line's history](a-lines-history.md)
- [A store that follows its nodes](a-store-that-follows-its-nodes.md)
- [Choosing between composition and search](choosing-a-method.md)
- [Composition and exploration as two scheduled runs](two-scheduled-runs.md)
- [Where the night's gain comes from](where-the-nights-gain-comes-from.md)
- [What a night spends beside composing](a-nights-overheads.md)
- [Verdicts before counts](verdicts-before-counts.md)
- [Deciders beside a count](deciders-beside-a-count.md)
- [Tenths against 0.6.0](tenths-against-0.6.0.md)
- [Exporting graphs](exporting-graphs.md)
- [The graph in parts](graph-in-parts.md)
- [Exporting in blocks](exporting-in-blocks.md)
- [Parts that stay packed](packed-parts.md)

## Properties and traces

- [Nights with properties: where they stand](nights-with-properties.md)
- [What unseen nights met](unseen-nights.md)
- [Nights on plants that nobody tuned on](nights-on-new-plants.md)
- [Counting a line in milliseconds with all its properties](counting-with-properties.md)
- [Searching backwards](searching-backwards.md)
- [All properties for two counts, by exploration](cones-and-module-proofs.md)
- [Judging a line without its clocks](judging-without-clocks.md)
- [Properties across tasks](properties-across-tasks.md)
- [Sharing questions that are under way](sharing-questions.md)
- [One way to schedule, to retry and to find memory](one-scheduler.md)
- [All work takes turns](all-work-takes-turns.md)
- [Properties by composition](composing-properties.md)
- [A line with many modes, by composition](composing-modes.md)
- [Steps, least times, fairness and local properties](requirements.md)
- [Finding standstills](finding-standstills.md)
- [Finding time locks](finding-time-locks.md)
- [Required events, and three warnings](required-events-and-warnings.md)
- [Planned ends](planned-ends.md)
- [Keeping what is known when a limit falls](keeping-known-verdicts.md)
- [Findings without a path, and findings of a job that gives up](findings-without-a-path.md)
- [Guiding the witness search](guiding-the-witness-search.md)
- [Counterexamples from composition](composed-counterexamples.md)
- [Mistakes and other forms of property, by composition](mistakes-by-composition.md)
- [Judging any line by composition: traps in place of funnels](seeking-traps.md)
- [Finding failures by guided random walks](random-walks.md)
- [Trying a model, and reading its failures](trying-and-debugging.md)

## Composition

- [Grain and order of components](composition-layout.md)
- [Composing time](composing-time.md)
- [Composing the largest lines](composing-the-giants.md)
- [The tables of composition, and the slowest on top](composition-kernels.md)
- [Saturating under tests](saturating-under-tests.md)
- [Levels and their order for plain nets](ordering-plain-nets.md)
- [Composition invented events](invented-events.md)
- [What proofs pay for, and where they poll](what-proofs-pay-for.md)
- [The order and the cost of the ladder](the-order-and-cost-of-the-ladder.md)

## Exploring with clocks

- [Exploring a set of clock values at a time](clock-sets.md)
- [Packed markings and shared sets](packed-markings.md)
- [Large sets of clock values](large-sets.md)
- [Thin sets at the price of single states](thin-sets.md)
- [Zones for timers in milliseconds](zones.md)
- [Products for an exact scan cycle](exact-scans.md)
- [Words beside the diagrams](words.md)
- [Words in a group of 64 machines](words-in-groups.md)
- [One thread's speed on sets of clock values](one-threads-speed.md)
- [Deep, narrow graphs](deep-graphs.md)

## Exploring without clocks

- [The baseline](baseline.md)
- [Where a night's time goes](where-the-time-goes.md)
- [Beside the peers](peers.md)
- [Bounds, bits and restarts](bounds-and-bits.md)
- [Packed states in shards](packed-shards.md)
- [Successors by table look-up](successors-by-table.md)
- [Emitting fewer successors](hints.md)
- [Where one thread's time goes](instructions-and-branches.md)
- [Proving that a place grows without end](proving-growth.md)

## One search on many nodes

- [Owners and batches](owners-and-batches.md)
- [Spreading sets of clock values](spreading-sets.md)
- [Free owners](free-owners.md)
- [What a group loses](what-a-group-loses.md)
- [One table for the threads of a node](shared-tables.md)
- [A team's pauses and extra work](a-teams-pauses.md)
- [Eight times on sixteen threads](eight-times-on-sixteen.md)
- [One token in a wide net](one-token-in-a-wide-net.md)
- [Exploring without barriers](exploring-without-barriers.md)
- [Moving tables](moving-tables.md)
- [Dealing shards without a survey](dealing-without-a-survey.md)
- [Losing a node](losing-a-node.md)
- [The cost of a lost node, and a sceptic's look at the site's targets](the-cost-of-a-lost-node.md)
- [Three misses: the leader's thread, a lost leader and a stuttering node](three-misses-of-the-site.md)
- [A quicker change of leader, and where a lost node's seconds go](a-quicker-change-of-leader.md)
- [Mending a search](mending-a-search.md)
- [A slow machine, and a lost one, on 64 machines](a-slow-machine.md)
- [A lost machine costs a search its share](recovering-a-share.md)
- [Scaling untimed searches](scaling-untimed-searches.md)
- [Saving a composition](saving-a-composition.md)
- [Bookmarks in a composition](bookmarks-in-a-composition.md)
- [One composition on many cores](one-task-on-many-cores.md)
- [Simulating the search, and keeping checkpoints](simulating-the-search.md)
- [Separate machines](separate-machines.md)

## Memory and disk

- [One memory budget](one-memory-budget.md)
- [States on disk](states-on-disk.md)
- [Judging on disk](judging-on-disk.md)
- [A quarter of the memory](a-quarter-of-the-memory.md)

## Scheduling and links

- [Scheduling a night](scheduling.md)
- [Sharing cores](sharing-cores.md)
- [Short jobs, sick nodes and cheap stops](short-jobs-and-sick-nodes.md)
- [Sizing groups](sizing-groups.md)
- [Taking in a night](taking-in-a-night.md)
- [Nights on many nodes of one machine](many-nodes-on-one-machine.md)
- [A thousand nodes, their leader, and what a night loses](a-thousand-nodes.md)
- [Node links](node-links.md)
- [Large and slow requests, and threads that die](large-and-slow-requests.md)
- [Draining nodes without losing the store](draining.md)
- [Explaining a night](explaining-a-night.md)
- [Short revisions first, and a quick `submit`](short-revisions-first.md)

## The catalog

- [An id for each recovered catalog, and an import that only inserts](catalog-ids.md)
- [Checking the catalog's ids, and trying to break them](catalog-ids-review.md)
- [Short checks beside a paused leader](a-paused-leader.md)
- [Keeping the lead while syncs are slow](slow-syncs.md)
- [Starting again without one member, and healing the members](restart-permits.md), and [why that was undone](waiting-is-the-default.md)
- [Two builds in one cluster](rolling-upgrades.md)
- [Keeping jobs off the catalog's majority](shielded-members.md)
- [Members work in a child process](members-work-in-a-child.md)
- [The factory night on separate machines](the-night-on-machines.md)
- [Founding a new group, and merging every other copy](catalog-founding.md)
- [Trying the merged catalog on real processes](trying-the-merged-catalog.md)
- [The catalog and its guard](catalog-guard.md)
- [Notes in the machine's memory](notes-in-memory.md)
- [The store tells "absent" from "could not ask"](absent-or-unreachable.md)
- [Checks of the fixes for 0.6.0](checks-of-0.6.0.md)
- [Making defects visible](defects.md)
- [`fair_path_exists` in each scope](fair-paths-in-each-scope.md)
- [One graph of influences](influences.md)
- [Later checks of the fixes for 0.6.0](later-checks-of-0.6.0.md)
- [What a revision must still check](obligations-of-a-revision.md)
- [One budget for each job](one-budget-for-each-job.md)
- [An output replaces only its own kind](outputs-own-only-their-kind.md)
- [Third checks of the fixes for 0.6.0](third-checks-of-0.6.0.md)
- [A lack of threads, on a real node](thread-shortage-on-a-node.md)
- [Tokens after lost writes](tokens-after-lost-writes.md)
- [A further check without urgency](trial-of-urgency.md)
- [Whose a copy of the catalog is](whose-copy.md)
- [Keeping results on disk, for their whole retention](catalog-on-disk.md)
- [Whose a copy is, and how new its members are](old-members.md)
- [Two leads on the catalog that lose nothing](two-leads-without-loss.md)
- [Importing the jobs of a leftover copy](importing-leftovers.md)
- [Keeping the rules' numbers with each result](rules-with-each-result.md)
- [Tokens](tokens.md)
- [Which of the "unavoidable" losses could be avoided](avoidable-losses.md)
- [Keeping the leader at 1,000 nodes](keeping-the-leader.md)

## The project

- [An oracle from the manual alone](oracle.md)
- [The audit of 0.5.0](audit-of-0.5.0.md)
- [The audit of 0.7.0](audit-of-0.7.0.md)
- [A verdict that was shown stays](shown-verdicts.md)
- [One table of answers](one-table-of-answers.md)
- [Twelve packages, and one name for each class](twelve-packages.md)
- [What the design review said could go](what-could-go.md)
- [A module for the benchmarks, and a search for dead code](a-smaller-product.md)
- [Running the tests in four minutes](quick-tests.md)
- [Tests of known issues, and three loosened assertions](strict-tests.md)
- [Making the manual true](making-the-manual-true.md)
- [Checks of changed tests](changed-tests.md)
- [Writing a line without a generator](shorter-language.md)
- [Starting the JVM](starting-the-jvm.md)
- [Small misreads of the surroundings](small-misreads.md)
- [Secrets in the wrong place](misplaced-secrets.md)
- [What the page hid](what-the-page-hid.md)
- [Warming up a new node](warming-up.md)
- [What the code assumes of its libraries](library-assumptions.md)
- [The long runs](long-runs.md)
- [The checks of 0.5.0, and the wrong answer that they found](checks-of-0.5.0.md)
- [Timing 0.5.0, and two faults that only real machines showed](timing-0.5.0.md)
- [Timing the features of 0.7.0 as a new user](timing-0.7.0.md)
- [What the fixes for correctness cost in time](what-the-fixes-cost.md)
