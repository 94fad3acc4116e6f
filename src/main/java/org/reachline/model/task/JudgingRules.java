package org.reachline.model.task;

import org.reachline.platform.store.Release;

/**
 * The numbers of the rules by which a result was judged. A cluster keeps them with each result, and shows a pass that
 * rests on a lower number than today's as undecided.
 *
 * <p>Raise a number when a release mends something that could have passed a broken model or given a wrong count. Raise it again if a build
 * with the new number may have stored results since.
 *
 * @param engines bears on every result: the language, the engines and the properties
 * @param pnmlReader bears on the results of PNML nets
 * @param comparison bears on what a result says of an old model
 */
public record JudgingRules(int engines, int pnmlReader, int comparison) {
    public static final JudgingRules CURRENT = new JudgingRules(Release.ENGINE_RULES, 4, 9);
}
