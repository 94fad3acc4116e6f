package org.reachline.proof;

import static org.reachline.proof.bottom.TokenConditions.FALSE;
import static org.reachline.proof.bottom.TokenConditions.TRUE;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.decide.Board;
import org.reachline.decide.Question;
import org.reachline.decide.Resources;
import org.reachline.decide.Ruling;
import org.reachline.model.StateFormula;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.model.language.text.RequiredEvent;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.proof.bottom.FlatLine;
import org.reachline.proof.bottom.ReachClaim;
import org.reachline.proof.bottom.ReachProver;
import org.reachline.proof.bottom.SolverMeter;
import org.reachline.proof.bottom.TokenConditions;
import org.reachline.proof.line.Lemmas;
import org.reachline.proof.line.LineSwitch;
import org.reachline.proof.line.StationLine;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves those {@link PathGoal}s that ask for some path to a step or a marking, as {@code live} and a home state do, from the {@linkplain ReachProver
 * bottom components} of each mode. A path through several modes is put together from the end: a mode is won if its steps lead to the goal, or to a
 * switch behind which that is won. One thread uses it at a time.
 */
final class BottomProofs {
    static final String WORDS = "the flow of the whole line";

    private static final Logger LOG = LoggerFactory.getLogger(BottomProofs.class);

    /** In the units of a {@link SolverMeter}, for each unlike mode and each move that a pass gives to a slice. */
    private static final int WORK_PER_MOVE = 25;

    /** A line gets the budget of so many modes at least. It gets no more for deadlocks alone, which one station mostly rules out. */
    private static final int FEW_MODES = 8;

    /** Half a minute. A proof that works takes far less, and the covers need the time. */
    private static final long MOST_WORK = 300_000_000;

    private final Board board;
    private final StationLine line;
    private final TimeProofs time;
    private final IdleLemmas idle;
    private final List<Integer> modes;

    /** A line on which a further try would show nothing new. */
    private @Nullable FlatLine tried;

    /** The largest budget that has been too small. */
    private long spentInVain;

    /** From each state with the premise, some path has one of the steps, or a state with the end. Each has an entry for each mode. */
    private record Aim(PathGoal goal, List<TokenCondition> premise, Fires steps, List<TokenCondition> end) {}

    BottomProofs(Board board, StationLine line, TimeProofs time, IdleLemmas idle) {
        this.idle = idle;
        this.board = board;
        this.line = line;
        this.time = time;
        modes = IntStream.range(0, line.modes().size()).boxed().toList();
    }

    /** Does nothing if it has tried the same line to the end, with the same lemmas. */
    void prove(List<PathGoal> goals, Lemmas lemmas, Effort effort, Resources resources) {
        List<Aim> aims = goals.stream()
                .filter(goal -> goal.isRequired() && isWanted(goal))
                .flatMap(goal -> aimOf(goal).stream())
                .toList();
        List<RequiredEvent> events = board.questions().parsed().requiredEvents();
        if ((aims.isEmpty() && events.stream().noneMatch(event -> board.isOpen(new Question.NoLostEvent(event))))
                || line.placeCount() == 0) {
            return;
        }
        boolean hasIdleLemmas = false;
        FlatLine flat = flatLine(lemmas);
        while (!flat.equals(tried)
                && endsWithin(effort, flat, aims, resources)
                && aims.stream().anyMatch(aim -> isWanted(aim.goal))) {
            if (!hasIdleLemmas) {
                idle.prove(effort);
                hasIdleLemmas = true;
            }
            // The events that it has proved teach it nothing, but its bounds may show that time diverges.
            FlatLine now = flatLine(lemmas);
            tried = now.modes().equals(flat.modes()) && now.idle().equals(flat.idle()) ? now : null;
            flat = now;
        }
    }

    private boolean endsWithin(Effort effort, FlatLine flat, List<Aim> aims, Resources resources) {
        int unlike = aims.stream().anyMatch(aim -> aim.goal.hasFormula())
                ? flat.modes().size()
                : 0;
        long mostWork = Math.min(WORK_PER_MOVE * effort.sliceWork * Math.max(unlike, FEW_MODES), MOST_WORK);
        if (mostWork <= spentInVain) {
            return false;
        }
        try (MemoryAccount memory = resources.memory().newAccount()) {
            SolverMeter meter = new SolverMeter(memory, mostWork);
            StoredProver prover =
                    new StoredProver(flat, resources.store(), () -> new ReachProver(flat, conditionsOf(aims), meter));
            postInvariants(prover);
            aims.stream().filter(aim -> isWanted(aim.goal)).forEach(aim -> prove(aim, prover));
            prover.save();
            return true;
        } catch (NoVerdictException | ArithmeticException tooLarge) {
            LOG.debug("no answer: {}", tooLarge.getMessage());
            spentInVain = mostWork;
            return false;
        }
    }

    private FlatLine flatLine(Lemmas lemmas) {
        return FlatLine.of(
                line,
                lemmas,
                board.questions().parsed().requiredEvents(),
                event -> board.ruling(new Question.NoLostEvent(event)).orElse(null) instanceof Ruling.Passed,
                idle::in,
                this::isFinite,
                time::timeDiverges);
    }

    private void postInvariants(StoredProver prover) {
        board.questions().parsed().requiredEvents().stream()
                .filter(prover::keeps)
                .map(Question.NoLostEvent::new)
                .filter(board::isOpen)
                .forEach(question -> board.pass(question, new Ruling.Passed(WORDS)));
        for (int mode : modes) {
            if (!isFinite(mode)) {
                BitSet bounded = prover.bounded(mode);
                int[] places = line.mode(mode).linePlaces();
                BitSet own = new BitSet();
                IntStream.range(0, places.length)
                        .filter(place -> bounded.get(places[place]))
                        .forEach(own::set);
                board.provedBounded(mode, own);
            }
        }
    }

    private boolean isWanted(PathGoal goal) {
        return !goal.wantedAmong(modes).isEmpty();
    }

    private boolean isFinite(int mode) {
        return board.bounded(mode).cardinality() == line.mode(mode).linePlaces().length;
    }

    /** Returns each condition that a claim can be made of. */
    private List<TokenCondition> conditionsOf(List<Aim> aims) {
        List<TokenCondition> all = new ArrayList<>();
        aims.forEach(aim -> all.addAll(aim.premise));
        aims.forEach(aim -> all.addAll(aim.end));
        line.switches().forEach(change -> all.add(surelyOpen(change)));
        return all.stream().distinct().toList();
    }

    private Optional<Aim> aimOf(PathGoal goal) {
        return switch (goal.kind) {
            case MOVES_AGAIN ->
                Optional.of(new Aim(
                        goal, inAllModes(TRUE), Fires.where(line.model(), Transition::fallsDue), inAllModes(FALSE)));
            case ALWAYS, AT_FIRST ->
                switch (goal.formula) {
                    case StateFormula.Not(StateFormula.And(List<StateFormula> parts))
                    when parts.size() == 2 && parts.getFirst() instanceof StateFormula.Marking premise ->
                        aimOf(goal, bounds(premise, true), StateFormula.not(parts.getLast()));
                    default -> aimOf(goal, inAllModes(TRUE), goal.formula);
                };
            case MOVES_OR_ENDS, HAS_EDGE, HAS_STEP -> Optional.empty();
        };
    }

    private Optional<Aim> aimOf(PathGoal goal, List<TokenCondition> premise, StateFormula formula) {
        if (!(formula instanceof StateFormula.ExistsUntil(StateFormula through, StateFormula end))
                || !through.equals(StateFormula.truth())) {
            return Optional.empty();
        }
        return switch (end) {
            case Fires steps -> Optional.of(new Aim(goal, premise, steps, inAllModes(FALSE)));
            case StateFormula.Marking marking ->
                Optional.of(new Aim(goal, premise, line.noTransitions(), bounds(marking, false)));
            default -> Optional.empty();
        };
    }

    private List<TokenCondition> inAllModes(TokenCondition condition) {
        return Collections.nCopies(modes.size(), condition);
    }

    private List<TokenCondition> bounds(StateFormula.Marking marking, boolean may) {
        return modes.stream()
                .map(mode -> TokenConditions.bound(
                        line.condition(mode, marking.formulas().get(mode)).whole(), may))
                .toList();
    }

    private static TokenCondition surelyOpen(LineSwitch change) {
        return TokenConditions.bound(change.guard().whole(), false);
    }

    private void prove(Aim aim, StoredProver prover) {
        // By mode, a condition under which each reachable state has a path to the goal.
        List<TokenCondition> won = new ArrayList<>(aim.end);
        BitSet proved = new BitSet();
        boolean switching = aim.goal.takesSwitches();
        boolean hasFired = modes.stream()
                .anyMatch(mode -> aim.steps.transitions().get(mode).stream().anyMatch(board.fired(mode)::get));
        for (List<TokenCondition> before = List.of(); !before.equals(won); ) {
            before = List.copyOf(won);
            for (int mode : switching ? modes : aim.goal.wantedAmong(modes)) {
                if (!won.get(mode).equals(TRUE)) {
                    for (TokenCondition region : regionsOf(aim, mode)) {
                        if (leadsOn(aim, mode, region, won, hasFired, prover)) {
                            won.set(mode, TokenConditions.or(won.get(mode), region));
                            proved.set(mode, proved.get(mode) || region.equals(aim.premise.get(mode)));
                            break;
                        }
                    }
                }
                proved.set(mode, proved.get(mode) || won.get(mode).equals(TRUE));
            }
        }
        aim.goal.post(proved, proved, WORDS);
    }

    /** Where an urgent switch is open, a path mostly has to take it. So the other states may have to be won first. */
    private List<TokenCondition> regionsOf(Aim aim, int mode) {
        TokenCondition premise = aim.premise.get(mode);
        return (aim.goal.takesSwitches()
                        ? List.of(TRUE, premise, FlatLine.frozenIn(line, mode).negated())
                        : List.of(premise, TRUE))
                .stream().distinct().toList();
    }

    /** @param hasFired whether some run is known to have one of the steps */
    private boolean leadsOn(
            Aim aim, int mode, TokenCondition region, List<TokenCondition> won, boolean hasFired, StoredProver prover) {
        List<TokenCondition> ends = new ArrayList<>(List.of(won.get(mode)));
        if (aim.goal.takesSwitches()) {
            line.switchesFrom(mode)
                    .forEach(change -> ends.add(TokenConditions.and(
                            surelyOpen(change),
                            hasFired && beginsAnew(change) ? TRUE : before(change, won.get(change.target())))));
        }
        TokenCondition end = TokenConditions.join(false, ends);
        BitSet steps = new BitSet();
        aim.steps.transitions().get(mode).forEach(steps::set);
        if (end.equals(TRUE) || region.equals(FALSE)) {
            return true;
        }
        // Most modes need no switch, and without those they share one proof.
        return (!steps.isEmpty() && prover.proves(mode, new ReachClaim(region, steps, FALSE)))
                || (!end.equals(FALSE) && prover.proves(mode, new ReachClaim(region, steps, end)));
    }

    /** Whether a switch leads to the initial state, from which each run can be repeated. That proves a step which needs lucky timing too. */
    private boolean beginsAnew(LineSwitch change) {
        return !change.keepsAnything() && change.target() == line.model().initial();
    }

    /** Returns the condition that another holds once a switch has been taken. */
    private TokenCondition before(LineSwitch change, TokenCondition after) {
        return TokenConditions.replace(
                after,
                test -> change.kept().get(test.place())
                        ? test
                        : TokenConditions.constant(
                                test.holds(line.mode(change.target()).tokens())));
    }
}
