/** Judges properties of a model's whole graph by questions to its tasks, which exchange only what holds at their entries. */
package org.reachline.check.exchange;
