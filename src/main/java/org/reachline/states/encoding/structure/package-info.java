/** Facts about all reachable markings that follow from a net's arcs alone, whatever its tests, signals and timers. */
package org.reachline.states.encoding.structure;
