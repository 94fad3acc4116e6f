/** One thread of an exploration: it expands its log, sends successors to their owners, and logs those it owns. */
package org.reachline.explore.worker;
