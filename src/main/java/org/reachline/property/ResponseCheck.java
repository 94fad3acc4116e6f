package org.reachline.property;

import java.math.BigInteger;
import java.util.OptionalInt;
import org.reachline.model.Claim;
import org.reachline.model.Model;
import org.reachline.model.task.Verdict;

/** Judges one {@code leads to}: first whether the response must come at all, and then how late it can. */
final class ResponseCheck {
    private final Model model;
    private final boolean hasSwitches;
    private final SetAlgebra algebra;
    private final ReachableSets sets;
    private final TraceBuilder trace;

    ResponseCheck(Model model, SetAlgebra algebra, ReachableSets sets, TraceBuilder trace) {
        this.model = model;
        hasSwitches = !model.switches().isEmpty();
        this.algebra = algebra;
        this.sets = sets;
        this.trace = trace;
    }

    Verdict judge(Claim.LeadsTo claim) {
        int response = algebra.satisfying(claim.response());
        int starts = algebra.difference(algebra.satisfying(claim.trigger()), response);
        int avoiding = algebra.complement(algebra.everyPath(ReachableSets.ALL, response));
        if (hasSwitches && !sets.isEmpty(algebra.intersection(starts, avoiding))) {
            avoiding = withoutIdleSwitching(avoiding, algebra.union(resting(response), hopeless(response)));
        }
        int unanswered = algebra.intersection(starts, avoiding);
        if (!sets.isEmpty(unanswered)) {
            int within = avoiding;
            return trace.showing(false, null, () -> showAvoidance(unanswered, within, response));
        }
        return timed(starts, algebra.difference(algebra.complement(avoiding), response), claim.limit());
    }

    private int resting(int response) {
        return algebra.difference(algebra.atRest(), response);
    }

    private int hopeless(int response) {
        return algebra.complement(algebra.somePath(ReachableSets.ALL, response));
    }

    /**
     * Takes out the states that can avoid the response only by switching for ever in no time. Each that remains leads,
     * through others that do, to one of the ends, or to a step or a wait after which it is still among them.
     *
     * <p>Each round takes out the states one step further from the response. If that goes on for long, and the sets can,
     * one search does the rest. It costs about a round for each switch of the longest row.
     */
    private int withoutIdleSwitching(int avoiding, int ends) {
        OptionalInt row = sets instanceof ProgressSets ? IdleSwitches.longestRow(model) : OptionalInt.empty();
        SetAlgebra holder = algebra.scratch();
        try {
            for (int left = avoiding, round = 0; ; round++) {
                int known = left;
                if (row.isPresent() && round > row.orElseThrow()) {
                    return algebra.define(
                            set -> ((ProgressSets) sets).computeProgressing(set, known, ends, row.orElseThrow()));
                }
                SetAlgebra previous = holder;
                holder = algebra.scratch();
                try (previous) {
                    left = holder.somePath(known, holder.union(ends, progressing(holder, known)));
                    if (sets.isEmpty(holder.difference(known, left))) {
                        return algebra.union(left, left);
                    }
                }
            }
        } finally {
            holder.close();
        }
    }

    private static int progressing(SetAlgebra maker, int set) {
        return maker.intersection(set, maker.of(new SetOperation.ProgressPredecessors(set)));
    }

    private void showAvoidance(int unanswered, int avoiding, int response) {
        trace.goTo(ReachableSets.ALL, unanswered);
        int resting = resting(response);
        if (trace.endsIn(algebra.somePath(avoiding, resting))) {
            trace.goTo(avoiding, resting);
        } else if (!hasSwitches) {
            trace.loop(() -> trace.stepInto(avoiding));
        } else if (trace.endsIn(algebra.somePath(avoiding, hopeless(response)))) {
            trace.goTo(avoiding, hopeless(response));
            trace.loop(() -> trace.stepInto(avoiding));
        } else {
            trace.loop(() -> {
                trace.goTo(avoiding, progressing(algebra, avoiding));
                trace.progressInto(avoiding);
            });
        }
    }

    private Verdict timed(int starts, int waiting, long limit) {
        if (sets.isEmpty(starts)) {
            return new Verdict(true, BigInteger.ZERO, null);
        }
        try (ReachableSets.Stays stays = sets.stays(waiting)) {
            long time = stays.longest(starts);
            boolean exact = time != ReachableSets.Stays.TOO_LONG;
            BigInteger value = exact ? BigInteger.valueOf(time) : Verdict.atLeast(ReachableSets.LONGEST_STAY);
            // Every bound that a model can state lies below the longest stay.
            if (Math.min(time, ReachableSets.LONGEST_STAY) <= limit) {
                return new Verdict(true, value, null);
            }
            long shown = exact ? time : limit + 1;
            return trace.showing(false, value, () -> {
                int lasting = algebra.define(set -> stays.computeLasting(set, shown));
                trace.goTo(ReachableSets.ALL, algebra.intersection(starts, lasting));
                trace.stay(stays, shown);
            });
        }
    }
}
