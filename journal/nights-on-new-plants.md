# Nights on plants that nobody tuned on

## The question for separate machines

Does a night of 300 revisions of a new plant end on 64 one-core machines that lose one each minute, and where does its time go? If some verdicts stay open, how soon does every revision show the others?
The last such night had 23 results after ten minutes. One machine cannot tell, since it has half the cores, and its proofs share one store and one heap.
