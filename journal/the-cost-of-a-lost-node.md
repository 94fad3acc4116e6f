# The cost of a lost node

Questions for separate machines: what do a killed and a silent machine cost a spread search there, stage by stage? And which short probe, if any, tells a machine that checks slowly from a fast one? One machine has only one processor, and is too busy for the first.
