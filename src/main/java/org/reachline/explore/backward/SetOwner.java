package org.reachline.explore.backward;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.SetOrder;
import org.reachline.model.Formula;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.model.canonical.FormulaBytes;
import org.reachline.property.MoveFilter;
import org.reachline.property.ReachableSets;
import org.reachline.property.SetOperation;
import org.reachline.states.clocks.ClockSets;

/**
 * Carries out {@link SetOrder}s on some markings. An order is some <i>sweeps</i> over those, and if it needs
 * batches, then a {@link GraphPass}. One thread uses it at a time.
 */
final class SetOwner implements ClockSets.Roots {
    /** Work is counted in words of new nodes. A marking and a move cost about this much besides. */
    private static final int WORK_PER_STEP = 8;
    /** A step of a sweep costs about as much as so many markings or moves of a pass. */
    private static final int SWEEP_STEP = 8;

    private static final int MOST_STATES_OF_AN_ANSWER = 1_000;

    private final GraphPass.Ground ground;
    private final ClockSets clockSets;
    private final Sweeps sweeps;
    private final NumberedSets sets;
    private final LocalOperations local;
    private final SetQuestions questions;
    private final BackwardMail mail;
    private final List<SetOrder.Answer> answers = new ArrayList<>();

    private @Nullable GraphPass pass;
    private int passSet;
    /** Whether the pass is to go on once the sweeps are done. */
    private boolean passing;

    private boolean inRounds;

    SetOwner(GraphPass.Ground ground, BackwardMail mail) {
        this.ground = ground;
        this.mail = mail;
        clockSets = ground.graph().sets().store();
        sweeps = new Sweeps(ground.markings(), clockSets);
        sets = new NumberedSets(ground, sweeps);
        local = new LocalOperations(ground);
        questions = new SetQuestions(ground, sets, sweeps, answers::add);
    }

    void obey(List<SetOrder> orders) {
        passing = false;
        if (!(orders.getFirst() instanceof SetOrder.Walk)) {
            endPass();
        }
        orders.forEach(this::plan);
    }

    private void plan(SetOrder order) {
        switch (order) {
            case SetOrder.Link _ -> {
                MarkingLinker linker = new MarkingLinker(ground, mail);
                sweeps.inSteps(linker::link);
                sweeps.then(linker::free);
            }
            case SetOrder.Compute(int set, SetOperation operation) -> compute(set, operation);
            case SetOrder.Select(int set, byte[] formulas) -> sets.select(set, FormulaBytes.read(formulas));
            case SetOrder.Release(int set) -> sets.release(set);
            case SetOrder.Stays(
                    int set,
                    int within,
                    int ends,
                    MoveFilter moves,
                    boolean longest,
                    long limit,
                    boolean brief) ->
                begin(set, new StayPass(ground, sets.get(within), sets.get(ends), moves, longest, limit, brief));
            case SetOrder.Cone cone ->
                begin(
                        cone.set(),
                        new ConePass(
                                ground, sets.get(cone.from()), cone.first(), sets.get(cone.through()), cone.moves()));
            case SetOrder.SurePaths(
                    int set,
                    SetOperation.SomePath(int through, int goal, MoveFilter moves),
                    MoveFilter staying) ->
                begin(set, new SurePathPass(ground, sets.get(through), sets.get(goal), moves, staying));
            case SetOrder.Fired(int set, MoveFilter steps) ->
                begin(set, new InnerStepsPass(ground, sets.get(set), steps));
            case SetOrder.EndPass _ -> {}
            case SetOrder.Stepping(int set, int within, MoveFilter moves) ->
                begin(set, new StepRowPass(ground, sets.get(within), moves));
            case SetOrder.Progressing(int set, int within, int ends, MoveFilter moves, int row) ->
                begin(set, new ProgressPass(ground, sets.get(within), sets.get(ends), moves, row));
            case SetOrder.Staying(int set, int within, MoveFilter moves, long time) ->
                begin(set, new StayingPass(ground, sets.get(within), moves, time));
            case SetOrder.Lasting(int set, int stays, int among, long time) -> {
                StateColumn timed = sets.get(stays);
                sets.fillAmong(
                        set, sets.get(among), marking -> ground.preimages().lasting(timed.get(marking), time));
            }
            case SetOrder.Seek(State start, int through, int goal, MoveFilter moves) ->
                begin(ReachableSets.ALL, new PathPass(ground, start, sets.get(through), sets.get(goal)::get, moves));
            case SetOrder.Walk(State from) -> sweeps.then(() -> walk(from));
            case SetOrder.Question question -> questions.plan(question);
        }
    }

    private void compute(int set, SetOperation operation) {
        switch (operation) {
            case SetOperation.Marking(List<Formula> formulas) -> sets.select(set, formulas);
            case SetOperation.Fires(List<List<Integer>> transitions) ->
                sets.fill(set, local.withMove(MoveFilter.ALL.firing(new StateFormula.Fires(transitions))));
            case SetOperation.Listed(List<State> states) -> sets.fill(set, local.listed(states));
            case SetOperation.Running(List<List<Integer>> places) -> sets.fill(set, local.running(places));
            case SetOperation.AtRest() -> sets.fill(set, local.atRest());
            case SetOperation.Frozen(int among) -> sets.fill(set, local.frozen(sets.get(among)));
            case SetOperation.Predecessors(int targets, MoveFilter moves)
            when targets == ReachableSets.ALL && moves.delay() == MoveFilter.Delay.ANY ->
                sets.fill(set, local.withMove(moves));
            case SetOperation.Predecessors(int targets, MoveFilter moves) ->
                begin(set, new PredecessorPass(ground, sets.get(targets), moves));
            case SetOperation.TimeLocked(int among) ->
                begin(set, new TimeLockPass(ground, sets.get(among), local.timeIsFree(sets.get(among))));
            case SetOperation.EndlessSteps(int within) ->
                begin(set, new EndlessStepsPass(ground, sets.get(within), local.outside(sets.get(within))));
            case SetOperation.SomePath(int through, int goal, MoveFilter moves) ->
                begin(set, new SomePathPass(ground, sets.get(through), sets.get(goal)::get, moves));
            case SetOperation.EveryPath(int through, int goal, MoveFilter moves) ->
                begin(set, new EveryPathPass(ground, sets.get(through), sets.get(goal)::get, moves));
            case SetOperation.Intersection(int left, int right) ->
                sets.combine(set, left, right, SetCombination.INTERSECTION);
            case SetOperation.Union(int left, int right) -> sets.combine(set, left, right, SetCombination.UNION);
            case SetOperation.Difference(int left, int right) ->
                sets.combine(set, left, right, SetCombination.DIFFERENCE);
        }
    }

    /** Another owner may begin first, so the pass takes in news from now on. */
    private void begin(int set, GraphPass next) {
        mail.beginPass(next);
        pass = next;
        passSet = set;
        if (inRounds) {
            next.beginRound();
        }
        passing = true;
        sweeps.repeat(next::prepare);
        sweeps.forEach(next::begin);
    }

    private void endPass() {
        GraphPass last = pass;
        if (last != null) {

            if (last instanceof InnerStepsPass inner) {
                sweeps.forEach(inner::collect);
                sweeps.then(() -> answers.addAll(inner.answers()));
            } else if (!(last instanceof PathPass)) {
                sets.fill(passSet, last::result);
            }
            sweeps.then(last::free);
            pass = null;
        }
    }

    private void walk(State from) {
        OwnMarkings own = ground.markings().own;
        if (own.numberOf(from) == OwnMarkings.ABSENT) {
            return;
        }
        List<State> path = new ArrayList<>();
        for (State state = from; path.size() < from.mostAtOnce(MOST_STATES_OF_AN_ANSWER); path.add(state)) {
            int marking = own.numberOf(state);
            state = marking == OwnMarkings.ABSENT ? null : ((PathPass) requireNonNull(pass)).next(marking, state);
            if (state == null) {
                break;
            }
            clockSets.tidy();
        }
        answers.add(SetOrder.Answer.of(path));
    }

    /** Does up to some work, and returns how much. It stops early once the sets should be collected. */
    long work(long most) {
        long start = clockSets.work();
        long done = 0;
        for (long steps = 0; hasWork() && done < most && (steps == 0 || !wantsCollection()); ) {
            if (sweeps.size() == 0) {
                steps += advancePass(requireNonNull(pass));
            } else {
                sweeps.advance();
                steps += SWEEP_STEP;
            }
            done = steps * WORK_PER_STEP + clockSets.work() - start;
        }
        return done;
    }

    boolean wantsCollection() {
        return ground.graph()
                .sets()
                .tidyAndAskToCollect(
                        1,
                        (long) ground.markings().count()
                                * ground.graph().sets().crew().size());
    }

    /** Whether it can do more in this round. */
    boolean hasWork() {
        return sweeps.size() > 0 || (passing && requireNonNull(pass).canAdvance());
    }

    long pendingCount() {
        return (long) sweeps.size() + (passing ? requireNonNull(pass).pendingCount() : 0);
    }

    private int advancePass(GraphPass running) {
        int steps = running.advance(mail);
        if (running instanceof PathPass path && !path.reached().isEmpty()) {
            answers.add(SetOrder.Answer.of(path.reached()));
            passing = false;
        }
        return steps;
    }

    void beginRound() {
        inRounds = true;
        if (pass != null) {
            pass.beginRound();
        }
    }

    /** See {@link Post.Receiver}. */
    void receive(int[] record, int at, int summary, int news) {
        mail.receive(record, at, summary, news, pass);
        clockSets.tidy();
    }

    List<SetOrder.Answer> takeAnswers() {
        List<SetOrder.Answer> taken = List.copyOf(answers);
        answers.clear();
        return taken;
    }

    @Override
    public void update(IntUnaryOperator keep) {
        ground.preimages().forgetSets();
        ground.columns().update(keep);
    }
}
