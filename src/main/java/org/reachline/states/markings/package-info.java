/**
 * A finished task's reachable markings as decision diagrams, in one form for every method, and the questions that they
 * answer.
 */
package org.reachline.states.markings;
