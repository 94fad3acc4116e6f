/** Answers a task a set of states at a time, by composing component spaces in decision diagrams. */
package org.reachline.compose;
