/**
 * Simulates a model by seeded random walks, each with habits of its own. Every move is an edge of the model's graph, so what a
 * walk meets is real. What no walk meets proves nothing.
 */
package org.reachline.walk;
