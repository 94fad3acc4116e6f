/** The visited set: an exact, packed, off-heap hash set of states. */
package org.reachline.explore.untimed.table;
