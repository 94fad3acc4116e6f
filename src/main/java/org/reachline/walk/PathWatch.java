package org.reachline.walk;

import static org.reachline.model.task.Verdict.Trace.NO_LOOP;
import static org.reachline.semantics.step.WaitRange.FOREVER;

import java.util.Arrays;
import java.util.List;
import org.reachline.model.State;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.property.TraceCheck;
import org.reachline.semantics.interpreter.Interpreter;

/**
 * Finds the failures that only a whole path shows: a response that a loop avoids for ever, and formulas such as {@code AF}. It
 * proposes walks that close a loop, come to rest or end, and {@link TraceCheck} decides. One thread uses it at a time.
 */
final class PathWatch implements WalkListener {
    private static final long WORK_OF_A_CHECK = 1_000_000;

    /** Loops get so many times the usual credit, since many are found that fairness rules out. */
    private static final int LOOP_SHARE = 4;

    /** One walk in so many ends as soon as a chosen wait is open, since a short one hardly ever is when a walk has run its length. */
    private static final int WALKS_PER_STOP = 4;

    private final WalkTargets targets;
    private final WaitWatch waits;
    private final WalkFindings findings;
    private final Interpreter interpreter;
    private final ProbeCredit loopCredit;
    private final ProbeCredit endCredit;
    private final WalkAim aim;
    private long moves;

    /** An earlier state of the walk, which moves on whenever the walk has grown by half, much as in Brent's method. */
    private State landmark;

    private int landmarkDepth;

    /** Whether the walk has come back to a landmark. */
    private boolean hasLooped;

    private long walks;

    /** Whether the walk is to end here, with a shuttle. */
    private boolean hasWaitToStopAt;

    /** Whether a step or a wait has come since. Switches alone that take no time are no way to avoid a response. */
    private boolean progressed;

    PathWatch(WalkTargets targets, WaitWatch waits, WalkFindings findings, Interpreter interpreter, WalkAim aim) {
        this.aim = aim;
        loopCredit = new ProbeCredit(WORK_OF_A_CHECK, aim);
        endCredit = new ProbeCredit(WORK_OF_A_CHECK, aim);
        this.targets = targets;
        this.waits = waits;
        this.findings = findings;
        this.interpreter = interpreter;
        landmark = interpreter.initial();
    }

    @Override
    public void began(WalkState initial) {
        hasLooped = false;
        walks++;
        mark(initial);
    }

    @Override
    public boolean wantsToShuttle() {
        return mayCheckLoops() && waits.running().stream().anyMatch(this::isWanted);
    }

    @Override
    public void shuttling(WalkState state) {
        mark(state);
    }

    /** A steady walk that has closed a loop would only repeat it. */
    @Override
    public boolean wantsMore() {
        return findings.habits().steady() ? !hasLooped : !hasWaitToStopAt;
    }

    private void mark(WalkState state) {
        landmark = state.state();
        landmarkDepth = state.depth();
        progressed = false;
    }

    @Override
    public void firing(WalkState before, long wait, int[] transitions, int count) {
        progressed = true;
    }

    @Override
    public void switching(WalkState before, long wait, int switchIndex) {
        progressed |= wait > 0;
    }

    @Override
    public void arrived(WalkState state) {
        moves++;
        if (progressed && isLandmark(state)) {
            hasLooped = true;
            if (mayCheckLoops()) {
                checkLoop(state);
            }
        }
        hasWaitToStopAt = walks % WALKS_PER_STOP == 0 && state.net().switches.length > 0 && isInChosenWait();
        if (state.longestWait() == FOREVER) {
            ended(state);
        }
        if (state.depth() > landmarkDepth + landmarkDepth / 2 + 1) {
            mark(state);
        }
    }

    /** The running timers take turns. */
    private boolean isInChosenWait() {
        List<WaitTimer> timers = waits.running();
        return !timers.isEmpty() && isWanted(timers.get((int) (walks / WALKS_PER_STOP % timers.size())));
    }

    /** A loop is of use only during a wait that is not yet known to fail. */
    private boolean isWanted(WaitTimer timer) {
        return timer.isOpen() && targets.wasOpen(timer.question) && !findings.hasFailed(timer.question);
    }

    private boolean mayCheckLoops() {
        return loopCredit.allows(LOOP_SHARE * moves);
    }

    private void checkLoop(WalkState state) {
        for (WaitTimer timer : waits.running()) {
            if (timer.isOpenSince(landmarkDepth)
                    && aim.isWorthASearch(timer.question, state.depth())
                    && isFairLoop(timer.question, state)) {
                check(timer.question, state, landmarkDepth, loopCredit);
            }
        }
        checkFormulas(state, landmarkDepth, loopCredit);
    }

    private boolean isFairLoop(int question, WalkState state) {
        loopCredit.spend(workOfAReplay(state.depth() - landmarkDepth));
        return loopCredit
                .search(budget -> TraceCheck.isFairLoop(
                        interpreter.within(budget), targets.claim(question), landmark, state.movesAfter(landmarkDepth)))
                .orElse(false);
    }

    private long workOfAReplay(int length) {
        return (length + 4L) * (4 * ProbeCredit.WORK_OF_A_MOVE + landmark.marking().length);
    }

    @Override
    public void ended(WalkState last) {
        if (!targets.pathClaims.isEmpty() && endCredit.allows(moves)) {
            checkFormulas(last, NO_LOOP, endCredit);
        }
    }

    private boolean isLandmark(WalkState state) {
        int places = landmark.marking().length;
        boolean same = state.configuration() == landmark.configuration()
                && Arrays.equals(state.marking(), 0, places, landmark.marking(), 0, places);
        for (int place = 0; same && place < places; place++) {
            same = state.clock(place) == landmark.clocks()[place];
        }
        return same;
    }

    private void checkFormulas(WalkState state, int loop, ProbeCredit credit) {
        List<Integer> questions = targets.pathClaims.get(state.configuration());
        questions.forEach(question -> check(question, state, loop, credit));
    }

    private void check(int question, WalkState state, int loop, ProbeCredit credit) {
        if (!aim.isWorthASearch(question, state.depth())) {
            return;
        }
        Verdict.Trace trace = new Verdict.Trace(targets.model.initial(), state.moves(), loop, Witness.Path.WHOLE);
        boolean shown = credit.search(budget -> {
                    TraceCheck check = new TraceCheck(interpreter.within(budget), targets.claim(question), trace);
                    return check.fault(0) == null && check.isConfirmed();
                })
                .orElse(false);
        // A question's first failure is worth any replay.
        if (!shown || findings.hasFailed(question)) {
            credit.spend(workOfAReplay(state.depth()));
        }
        if (shown) {
            findings.fail(question, state.path(), loop);
        }
    }
}
