package org.reachline.check.job;

import java.util.List;
import java.util.Map;
import org.reachline.check.Reuse;
import org.reachline.model.language.text.UnkeptInstance;
import org.reachline.model.task.Share;
import org.reachline.semantics.warning.CycleSample;

/**
 * What a count of all states has established. Its driver has ended, and one thread uses it.
 *
 * @param shares one for each of the model's configurations, as in {@code reuse}
 * @param doubts where a built-in property or a denied kind of warning is open, with the cause
 * @param whyClaimsAreOpen is the cause for all else that is open
 */
record WholeCount(
        List<Share> shares,
        List<Reuse> reuse,
        CountRulings rulings,
        CountEvidence evidence,
        CycleSample cycles,
        List<UnkeptInstance> notKept,
        Map<UndecidedProperty, String> doubts,
        String whyClaimsAreOpen) {}
