package org.reachline.check.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;
import org.reachline.check.RevisionComparison;

/**
 * What a comparison with an old model comes to. The command, the JUnit file and the web page all show this.
 *
 * @param reason the new findings, the doubt, or what is worth a look although nothing is new; null if there is none of these
 */
public record Judgement(
        RevisionComparison.Verdict verdict,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String reason) {}
