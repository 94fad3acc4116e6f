package org.reachline.check.job;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.model.task.Verdict;
import org.reachline.semantics.warning.Jams;

/**
 * Says in a sentence how one of a model's own properties fails.
 *
 * @param end the last state of the trace, or null if that is left out
 */
record FailureMessages(
        Jams jams, List<Move> trace, @Nullable State end) {
    private static final int MOST_CAUSES = 3;

    String of(Claim claim, Verdict verdict) {
        return switch (claim) {
            case Claim.LeadsTo leads ->
                verdict.value() == null
                        ? "the response need not come at all" + causes(leads.response())
                        : verdict.exactValue() == null
                                ? "the response can take %s or more, and the limit is %s"
                                        .formatted(verdict.value().abs(), leads.limit())
                                : late(verdict.value().longValueExact(), leads.limit());
            case Claim.Holds(StateFormula.Not(StateFormula.ExistsUntil until), ClaimScope _)
            when isFinally(until) ->
                until.goal() instanceof StateFormula.Not(StateFormula.ExistsUntil again) && isFinally(again)
                        ? neverAgain(again.goal())
                        : "a reachable state breaks it";
            case Claim.Holds(StateFormula.ExistsUntil until, ClaimScope _)
            when isFinally(until) -> "no reachable state satisfies it";
            default -> "it is false in the initial state";
        };
    }

    private static boolean isFinally(StateFormula.ExistsUntil until) {
        return until.through().equals(StateFormula.truth());
    }

    /** The trace ends with the last wait before the response. */
    private String late(long time, long limit) {
        long until = trace.stream().mapToLong(Move::delay).sum();
        return "the response can take %s%s, and the limit is %s"
                .formatted(
                        time,
                        end == null ? "" : ", from time %s to %s of the trace".formatted(until - time, until),
                        limit);
    }

    private String neverAgain(StateFormula awaited) {
        return "the line can reach a state from which it never "
                + (awaited instanceof StateFormula.Fires ? "fires" : "holds") + " again" + causes(awaited);
    }

    private String causes(StateFormula awaited) {
        if (end == null) {
            return "";
        }
        int configuration = end.configuration();
        Set<Integer> places = awaited instanceof StateFormula.Marking marking
                ? marking.formulas().get(configuration).places().collect(Collectors.toSet())
                : Set.of();
        Set<Integer> transitions = awaited instanceof StateFormula.Fires fires
                ? Set.copyOf(fires.transitions().get(configuration))
                : Set.of();
        if (places.isEmpty() && transitions.isEmpty()) {
            return "";
        }
        List<String> waits = jams
                .causes(
                        end,
                        instance -> !Collections.disjoint(places, instance.places())
                                || !Collections.disjoint(transitions, instance.transitions()))
                .stream()
                .flatMap(cause -> cause.reasons().stream()
                        .limit(1)
                        .map(reason -> reason.startsWith(cause.instance() + ".")
                                ? reason
                                : "in " + cause.instance() + ", " + reason))
                .toList();
        return waits.isEmpty()
                ? ""
                : Stream.concat(
                                waits.stream().limit(MOST_CAUSES),
                                waits.size() > MOST_CAUSES
                                        ? Stream.of("and " + (waits.size() - MOST_CAUSES) + " more")
                                        : Stream.empty())
                        .collect(Collectors.joining("; ", ". Likely cause: ", ""));
    }
}
