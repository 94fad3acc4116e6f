package org.reachline.proof.cover;

/**
 * A lemma for games: from each real state of a region, some real path leads to a goal. That path takes no switch, and each of its steps
 * starts with one transition that falls due, or with one of some {@code anytime} transitions. Nothing else is known of it.
 *
 * @param region a fact
 * @param signal the goal is a step with this, unless it is {@link CoverQuery#NONE}
 * @param opens otherwise the mark of some switches, and the goal is a state in which they are open. The lemma then holds only where no
 *     such steps can lead to an open urgent switch.
 * @param operators the signal of those {@code anytime} transitions
 */
public record SurePath(int region, int signal, int opens, int operators) {}
