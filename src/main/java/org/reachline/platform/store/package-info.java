/** Checksummed storage of what can be recomputed. */
package org.reachline.platform.store;
