/** Writes a model's whole state graph, with labelled edges, for other tools to read. */
package org.reachline.check.export;
