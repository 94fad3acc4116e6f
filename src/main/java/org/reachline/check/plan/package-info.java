/**
 * Decides how one task is answered: from a stored result or stored markings, by composition or by exploration.
 *
 * <p>{@code Planner} is the way in. Reuse has several grains, and the coarsest that fits is taken: a whole result
 * ({@code StoredResults}), single verdicts ({@code StoredVerdicts}), the reachable markings ({@code GraphReuse}), all
 * states ({@code WholeGraphs}), and lemmas on a composed task's clusters of modes ({@code StoredLemmas}). The markings suffice
 * for invariants and the guards of switches, since those read no clock. {@code TaskHistory} only says which method to
 * begin with.
 *
 * <p>A hit compares the whole task, not only its fingerprint. Every path is replayed before it is stored. A result
 * whose trace is missing for lack of memory is not stored, so that a check with more can find it.
 */
package org.reachline.check.plan;
