/** The one narrow interface between models and the explicit engine: packed states and their successors. */
package org.reachline.states.graph;
