/** Designs seeded production lines and nights of revisions. The same seed always gives the same files. */
package org.reachline.tools.generate;
