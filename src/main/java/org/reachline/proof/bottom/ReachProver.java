package org.reachline.proof.bottom;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition.Test;

/**
 * Proves {@link ReachClaim} claims in the modes of one line, after it has found the {@link LineInvariants}. Its methods throw as its {@link SolverMeter} and
 * {@link AffineSpace} do, and it is of no use after that. Not thread-safe.
 *
 * <p>Parts add up only if no required event is lost, and often that is so only because they add up. So it first takes all those events to be kept. If no
 * step from a marking within the invariants can lose one, then no run has a first loss, and both are proved. Otherwise it does without those events.
 */
public final class ReachProver {
    /** After so many tries it keeps to the events that others have proved. */
    private static final int MOST_GUESSES = 2;

    final LineInvariants invariants;

    private final FlatLine line;
    private final SolverMeter meter;
    private final List<Net> nets;

    /** By mode, from the equations that each transition keeps by itself. */
    private final List<int[]> limits;

    private final List<List<TokenCondition>> lemmas;
    private final Literals literals;
    private final BitSet isFinite = new BitSet();
    private final Map<Integer, Policies> provers = new HashMap<>();

    /** @param asked claims may make the tests of these, and those of the switches */
    public ReachProver(FlatLine line, List<TokenCondition> asked, SolverMeter meter) {
        this.line = line;
        this.meter = meter;
        int[] unknown = new int[line.modes().getFirst().tokens().size()];
        Arrays.fill(unknown, PlaceInvariants.UNBOUNDED);
        // A line that is far too large is refused before any work.
        meter.spend((long) line.modes().size() * unknown.length * unknown.length);
        nets = line.modes().stream().map(Net::new).toList();
        limits =
                PlaceInvariants.of(
                                nets,
                                nets.stream().map(net -> net.effects).toList(),
                                line.switches(),
                                _ -> List.of(),
                                meter)
                        .stream()
                        .map(own -> PlaceInvariants.limits(own, unknown))
                        .toList();
        lemmas = IntStream.range(0, nets.size()).mapToObj(this::lemmasOf).toList();
        literals = new Literals(unknown.length, neededTests(asked));
        invariants = provedInvariants();
        invariants.steps.forEach(StepClauses::keepEvents);
        for (int mode = 0; mode < nets.size(); mode++) {
            isFinite.set(
                    mode,
                    line.modes().get(mode).isFinite()
                            || !Ints.contains(invariants.limits(mode), PlaceInvariants.UNBOUNDED));
        }
    }

    /** The steps that it can check start with one transition. */
    private LineInvariants provedInvariants() {
        List<List<FlatMode.Handshake>> kept =
                line.modes().stream().map(FlatMode::required).toList();
        for (int guess = 0; guess < MOST_GUESSES && !nets.getFirst().isConcurrent(); guess++) {
            long keptBytes = meter.keptBytes();
            LineInvariants found = invariantsKeeping(kept);
            List<List<FlatMode.Handshake>> left = new ArrayList<>();
            for (int mode = 0; mode < nets.size(); mode++) {
                List<FlatMode.Handshake> doubtful = new ArrayList<>(kept.get(mode));
                doubtful.removeAll(line.kept().get(mode));
                left.add(new ArrayList<>(kept.get(mode)));
                left.getLast().removeAll(found.steps.get(mode).mayLose(doubtful));
            }
            if (left.equals(kept)) {
                return found;
            }
            kept = left;
            meter.dropDownTo(keptBytes);
        }
        return invariantsKeeping(line.kept());
    }

    private LineInvariants invariantsKeeping(List<List<FlatMode.Handshake>> kept) {
        return new LineInvariants(
                line,
                IntStream.range(0, nets.size())
                        .mapToObj(mode -> new KnownMode(
                                nets.get(mode),
                                limits.get(mode),
                                lemmas.get(mode),
                                kept.get(mode),
                                line.idle().get(mode),
                                new Pairs(literals)))
                        .toList(),
                meter);
    }

    /** Returns the events that a mode is proved never to lose. */
    public List<FlatMode.Handshake> kept(int mode) {
        return invariants.modes.get(mode).kept();
    }

    /** Returns the places that are proved to be bounded in a mode. */
    public BitSet bounded(int mode) {
        int[] most = invariants.limits(mode);
        BitSet bounded = new BitSet();
        IntStream.range(0, most.length)
                .filter(place -> most[place] != PlaceInvariants.UNBOUNDED)
                .forEach(bounded::set);
        return bounded;
    }

    /** Whether a claim is proved for a mode. A graph without end need have no bottom component. */
    public boolean proves(int mode, ReachClaim reach) {
        return isFinite.get(mode)
                && provers.computeIfAbsent(mode, this::newProver).proves(reach);
    }

    private Policies newProver(int mode) {
        return new Policies(nets.get(mode), invariants.steps.get(mode), new BottomSearch(invariants, mode, meter));
    }

    /** A starter without windows would fire if it were ever enabled. Tests beyond a place's limit would only add literals. */
    private List<TokenCondition> lemmasOf(int mode) {
        Net net = nets.get(mode);
        Stream<TokenCondition> disabled = line.idle().get(mode).stream()
                .filter(index -> net.spontaneous.get(index) && net.isAlwaysOpen(index))
                .map(index -> net.enabling.get(index).negated());
        return Stream.concat(line.lemmas().get(mode).stream(), disabled)
                .map(lemma -> TokenConditions.replace(
                        lemma,
                        test -> test.threshold() > limits.get(mode)[test.place()]
                                ? TokenConditions.constant(!test.atLeast())
                                : test))
                .toList();
    }

    private Stream<Test> neededTests(List<TokenCondition> asked) {
        List<TokenCondition> all = new ArrayList<>(asked);
        nets.forEach(net -> all.addAll(net.enabling));
        lemmas.forEach(all::addAll);
        line.switches().forEach(change -> all.add(change.guard()));
        // An equation tells little of a counter unless the literals show when that is full, or as it began.
        for (int mode = 0; mode < nets.size(); mode++) {
            for (int place = 0; place < nets.get(mode).places; place++) {
                for (int level : List.of(
                        limits.get(mode)[place], line.modes().get(mode).tokens().get(place))) {
                    if (level > 1 && level != PlaceInvariants.UNBOUNDED) {
                        all.add(new Test(place, level, true));
                    }
                }
            }
        }
        return all.stream().flatMap(TokenCondition::tests);
    }
}
