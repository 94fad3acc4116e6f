/** Fixed points that follow sets of clock values backwards, over the markings that one owner has counted. */
package org.reachline.explore.backward;
