package org.reachline.walk;

import static org.reachline.semantics.step.WaitRange.FOREVER;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.reachline.decide.Board;
import org.reachline.model.Claim;
import org.reachline.model.Model;
import org.reachline.model.StateFormula.Fires;
import org.reachline.property.WaitCarrying;
import org.reachline.walk.WalkSignals.Condition;

/**
 * Times the waits of one {@code leads to} along walks. One response ends all waits that are open, so it need only know when
 * the oldest and the newest began. One thread uses it at a time.
 */
final class WaitTimer {
    private static final int[] NO_STEPS = {};

    final int question;

    /** The longest time that a wait has lasted, or can by letting time pass, and the shortest time of a response. */
    final WalkRecord longest = new WalkRecord(true);

    final WalkRecord shortest = new WalkRecord(false);

    private final Claim.LeadsTo claim;
    private final Model model;
    private final WalkSignals signals;
    private final WalkFindings findings;
    private final boolean local;

    /** The switches of which it is known whether they carry a wait, and those that do. */
    private final BitSet knownSwitches = new BitSet();

    private final BitSet carryingSwitches = new BitSet();
    private boolean triggered;

    /** The two sides in the present configuration: each is a condition, or else some transitions. */
    private @Nullable Condition trigger;

    private @Nullable Condition response;
    private int[] triggerSteps = NO_STEPS;
    private int[] responseSteps = NO_STEPS;

    /** The times at which the open waits began, and the moves that the walk had made by then. */
    private boolean open;

    private long oldestTime;
    private long newestTime;
    private int oldestDepth;
    private int newestDepth;

    WaitTimer(int question, WalkTargets targets, WalkSignals signals, WalkFindings findings) {
        this.question = question;
        this.signals = signals;
        this.findings = findings;
        claim = (Claim.LeadsTo) targets.claim(question);
        model = targets.model;
        local = claim.scope().isLocal();
    }

    boolean isOpen() {
        return open;
    }

    /** Whether a wait has been open ever since the walk had made so many moves. */
    boolean isOpenSince(int depth) {
        return open && oldestDepth <= depth;
    }

    boolean isJudgedIn(int configuration) {
        return claim.scope().judges(configuration);
    }

    boolean hasLimit() {
        return claim.limit() != Claim.LeadsTo.NO_LIMIT;
    }

    boolean asksForTheShortest() {
        return claim.least() != Claim.LeadsTo.NO_LEAST;
    }

    void dropWaits() {
        open = false;
    }

    void switching(int switchIndex) {
        if (open && local) {
            if (!knownSwitches.get(switchIndex)) {
                knownSwitches.set(switchIndex);
                carryingSwitches.set(
                        switchIndex,
                        WaitCarrying.carries(model, model.switches().get(switchIndex), claim));
            }
            open = carryingSwitches.get(switchIndex);
        }
    }

    /** Reads the two sides in the configuration that the walk has just entered. No wait begins where it is not judged. */
    void enter(int configuration) {
        boolean judged = isJudgedIn(configuration);
        trigger = judged && !(claim.trigger() instanceof Fires) ? signals.condition(claim.trigger()) : null;
        triggerSteps = judged && claim.trigger() instanceof Fires fires ? signals.transitions(fires) : NO_STEPS;
        response = claim.endingStates().map(signals::condition).orElse(null);
        responseSteps = claim.endingSteps().map(signals::transitions).orElse(NO_STEPS);
    }

    void arrived(WalkState state) {
        boolean responded = signals.justFired(responseSteps);
        if (open && state.now() - oldestTime > claim.limit()) {
            findings.fail(question, state);
        }
        if (open && responded) {
            answer(state);
        }
        if (trigger != null ? trigger.holds() : signals.justFired(triggerSteps)) {
            begin(state);
            if (responded && trigger == null && !measuresACycle(state.configuration())) {
                answer(state);
            }
        }
        if (open && response != null && response.holds()) {
            answer(state);
        }
        if (open && state.longestWait() != FOREVER) {
            longest.offer(state.now() + state.longestWait() - oldestTime, oldestDepth, state.depth());
        } else if (open && (hasLimit() || !fairnessMayForbidRest(state))) {
            findings.fail(question, state);
        }
    }

    private void begin(WalkState state) {
        triggered = true;
        newestTime = state.now();
        newestDepth = state.depth();
        if (!open) {
            open = true;
            oldestTime = newestTime;
            oldestDepth = newestDepth;
        }
    }

    private void answer(WalkState state) {
        open = false;
        longest.offer(state.now() - oldestTime, oldestDepth, state.depth());
        shortest.offer(state.now() - newestTime, newestDepth, state.depth());
        if (state.now() - newestTime < claim.least()) {
            findings.fail(question, state);
        }
    }

    /** Whether both sides are the same transitions, so that a step ends one wait and begins the next. */
    private boolean measuresACycle(int configuration) {
        return Arrays.equals(triggerSteps, responseSteps)
                || Set.copyOf(((Fires) claim.trigger()).transitions().get(configuration))
                        .equals(Set.copyOf(
                                claim.endingSteps().orElseThrow().transitions().get(configuration)));
    }

    /** False only if no {@code fair} transition can fire. */
    private boolean fairnessMayForbidRest(WalkState state) {
        for (Fires fair : claim.scope().fair()) {
            for (int transition : signals.transitions(fair)) {
                if (state.net().transitions[transition].isEnabled(state.marking())) {
                    return true;
                }
            }
        }
        return false;
    }

    /** The board takes a time for both extremes, so the longest is posted only beside that of a real response. */
    void post(Board board, int property) {
        if (shortest.exists()) {
            board.sawValue(property, shortest.time());
            board.sawValue(property, longest.time());
        } else if (triggered) {
            board.sawTrigger(property);
        }
    }
}
