/**
 * Searches a <i>cover</i>: a small net that has every run of some part of the real model, and perhaps more. What holds in all its
 * runs holds in the real ones. Nothing here can show that a model fails.
 *
 * <p>A {@link org.reachline.proof.cover.CoverNet} and a {@link org.reachline.proof.cover.CoverQuery} hold no names, and are all
 * that a search reads. So together they are the key under which its answer is stored.
 *
 * <p>The steps of a marking come from the same {@link org.reachline.semantics.step.StepRelation} as those of an exact search.
 * Unlike that, a search of a cover keeps its edges, may enlarge a zone whenever it likes, and lets time pass without end in a
 * state at rest. {@code journal/proofs-on-interfaces.md} has the argument for each rule.
 */
package org.reachline.proof.cover;
