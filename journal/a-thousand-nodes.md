# A thousand nodes

## The question

Does one search of about 1e8 states end with the exact count on 1,000 node processes, many to a machine, and does a night survive kills there? What does each further node gain?
One machine cannot tell: 990 nodes in 15 JVMs kept 12 cores busy before they had all started.
