# A slow machine

## The question for separate machines

What does a lost machine cost Kanban 12 on 64 one-core machines, and where does the time go? And why does a calm search on them stand still for 5 to 15 s at a time?
One machine cannot tell: it has neither their links, nor their unequal processors and slow spells, nor the cores for 64 nodes.
