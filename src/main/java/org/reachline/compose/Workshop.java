package org.reachline.compose;

import java.util.List;
import org.reachline.space.Spaces;
import org.reachline.task.MemoryPool;

/** What all compositions of a process share. Thread-safe. */
record Workshop(Spaces spaces, List<MemoryPool> pools, Tuning tuning) {}
