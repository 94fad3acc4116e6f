package org.reachline.proof.cover;

/**
 * A lemma for games: from each real state of a region, some real path leads to a goal. That path takes no switch, and each of its steps
 * starts with one transition that falls due, or with one of some {@code anytime} transitions. Nothing else is known of it.
 *
 * @param region a fact
 * @param signal the goal is a step with this
 * @param state or a state in which this fact may hold
 * @param opens if both are {@link CoverQuery#NONE}, the mark of some switches. The goal is then a state in which they are open, and the lemma
 *     holds only where no such steps can lead to an open urgent switch.
 * @param operators the signal of those {@code anytime} transitions
 */
public record SurePath(int region, int signal, int state, int opens, int operators) {}
