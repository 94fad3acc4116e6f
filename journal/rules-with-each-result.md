# Keeping the rules' numbers with each result

## The problem

A cluster keeps a result for 30 days, and a release may mend a rule that passed a broken model. 0.4.0 looked through stored results for three suspect cases. Three more could not be seen in a result at all:
a wrong import, a misread net and a faulty comparison stayed passes, and the tests said so as expected failures. Every further fix would have needed another case.

## Options

| Option | Judgement |
|---|---|
| More suspect cases | Cannot be complete. |
| Check stored jobs again at the upgrade | Up to 30 nights of work before the cluster is of use, and results would change. |
| One number for all rules | Would make every pass of 0.4.0 undecided, though only nets and comparisons are in doubt. |
| **One number each for the engines, the PNML reader and the comparison** | Chosen. The end record has them; for earlier records they follow from the record's version. |

The price is that every verdict of 0.3.0 and before is undecided, also the clean ones, since nothing in them shows a wrong import. A result with findings gets the entry too: its other configurations and properties are passes.

Only its files tell whether a job is a net. A net has one configuration, so the leader opens the files only of such jobs, once in a lead.

## Earlier commands

The commands before 0.4.0 pass over `undecided`. 185 lines rewrote results and lists so that they would not print "ok". With far more results undecided, little would be left for them to show, so they get one refusal.
