/** Runs the engine on a real node or a single machine: threads, files, links, and fencing between attempts. */
package org.reachline.explore.node;
