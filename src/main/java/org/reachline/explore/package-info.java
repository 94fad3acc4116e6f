/** The explicit engine's face: starts, watches and ends explorations, on one node or on many. */
package org.reachline.explore;
