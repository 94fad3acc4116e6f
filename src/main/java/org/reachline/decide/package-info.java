/**
 * Lets a model be decided without counting its states. {@code ModelQuestions} lists all that a check judges, a {@code Decider} answers
 * what it can, and a {@code Board} collects the answers. The board replays each failure before it accepts it.
 */
package org.reachline.decide;
