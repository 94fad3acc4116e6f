package org.reachline.proof.bottom;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.Location;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.model.Transition.Put;
import org.reachline.model.Transition.Take;
import org.reachline.model.language.text.RequiredEvent;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.proof.line.Lemmas;
import org.reachline.proof.line.ModeOfLine;
import org.reachline.proof.line.StationLine;

/**
 * A line with its equal {@link FlatMode}s as one, which has all their switches, and what is proved of them all. Immutable.
 *
 * @param modeOf for each of the line's modes, its index among these
 * @param lemmas by mode, conditions that hold in all its reachable states
 * @param kept by mode, the required events that it is proved never to lose
 * @param idle by mode, the transitions that are proved never to fire
 */
public record FlatLine(
        List<FlatMode> modes,
        List<Integer> modeOf,
        int initial,
        List<FlatSwitch> switches,
        List<List<TokenCondition>> lemmas,
        List<List<FlatMode.Handshake>> kept,
        List<List<Integer>> idle) {

    public static FlatLine of(
            StationLine line,
            Lemmas proved,
            List<RequiredEvent> required,
            Predicate<RequiredEvent> isKept,
            IntFunction<BitSet> idle,
            IntPredicate isFinite,
            IntPredicate timeDiverges) {
        List<List<Transition>> transitions =
                line.modes().stream().map(FlatLine::transitionsOf).toList();
        KeptDeadlines deadlines =
                new KeptDeadlines(transitions, line.switches(), line.model().rules());
        ListMultimap<Integer, RequiredEvent> events = Multimaps.index(required, RequiredEvent::configuration);
        Map<FlatMode, Integer> distinct = new LinkedHashMap<>();
        List<Integer> modeOf = new ArrayList<>();
        for (int mode = 0; mode < transitions.size(); mode++) {
            FlatMode flat = new FlatMode(
                    line.model().rules(),
                    IntStream.of(line.mode(mode).tokens()).boxed().toList(),
                    ranked(transitions.get(mode)),
                    frozenIn(line, mode),
                    events.get(mode).stream()
                            .map(FlatMode.Handshake::of)
                            .distinct()
                            .toList(),
                    deadlines.neverLate(mode, transitions.get(mode)),
                    isFinite.test(mode),
                    timeDiverges.test(mode));
            modeOf.add(distinct.computeIfAbsent(flat, _ -> distinct.size()));
        }
        return new FlatLine(
                List.copyOf(distinct.keySet()),
                modeOf,
                modeOf.get(line.model().initial()),
                line.switches().stream()
                        .map(change -> new FlatSwitch(
                                modeOf.get(change.source()),
                                modeOf.get(change.target()),
                                TokenConditions.bound(change.guard().whole(), true),
                                change.kept()))
                        .distinct()
                        .toList(),
                shared(
                        modeOf,
                        mode -> proved.invariants().getOrDefault(mode, List.of()).stream()
                                .map(lemma -> TokenConditions.bound(lemma.whole(), true))),
                shared(modeOf, mode -> events.get(mode).stream().filter(isKept).map(FlatMode.Handshake::of)),
                shared(modeOf, mode -> idle.apply(mode).stream().boxed()));
    }

    /** Returns for each of these modes what all of the line's have that it stands for. */
    private static <T> List<List<T>> shared(List<Integer> modeOf, IntFunction<Stream<T>> ofLineMode) {
        List<Set<T>> shared = new ArrayList<>();
        for (int mode = 0; mode < modeOf.size(); mode++) {
            Interruption.poll();
            Set<T> own = ofLineMode.apply(mode).collect(Collectors.toCollection(LinkedHashSet::new));
            if (modeOf.get(mode) == shared.size()) {
                shared.add(own);
            } else {
                shared.get(modeOf.get(mode)).retainAll(own);
            }
        }
        return shared.stream().map(List::copyOf).toList();
    }

    /** Returns a condition that holds wherever an urgent switch is open in one of a line's modes. */
    public static TokenCondition frozenIn(StationLine line, int mode) {
        return TokenConditions.join(
                false,
                line.switchesFrom(mode).stream()
                        .filter(change -> change.declared().urgent())
                        .map(change -> TokenConditions.bound(change.guard().whole(), true))
                        .toList());
    }

    /** A guard makes only tests of single places, so its bound is exact. */
    private static List<Transition> transitionsOf(ModeOfLine mode) {
        Interruption.poll();
        int[] places = mode.linePlaces();
        List<Transition> all = new ArrayList<>();
        for (Transition own : mode.net().transitions()) {
            all.add(new Transition(
                    "",
                    own.takes().stream()
                            .map(take -> new Take(places[take.place()], take.weight(), take.earliest(), take.latest()))
                            .toList(),
                    own.puts().stream()
                            .map(put -> new Put(places[put.place()], put.weight()))
                            .toList(),
                    TokenConditions.bound(mode.guards().get(all.size()).whole(), true)
                            .conjuncts(),
                    own.triggers(),
                    own.needsAllTriggers(),
                    own.anytime(),
                    Location.NONE));
        }
        return all;
    }

    /** The rules compare only times on the same place, with each other and with 0. */
    private static List<Transition> ranked(List<Transition> transitions) {
        Map<Integer, TreeSet<Long>> times = new HashMap<>();
        transitions.stream()
                .flatMap(own -> own.takes().stream())
                .forEach(take -> times.computeIfAbsent(take.place(), _ -> new TreeSet<>(List.of(0L)))
                        .addAll(List.of(take.earliest(), take.latest())));
        return transitions.stream()
                .map(own -> own.withTakes(own.takes().stream()
                        .map(take -> ranked(take, times.getOrDefault(take.place(), new TreeSet<>())))
                        .toList()))
                .toList();
    }

    private static Take ranked(Take take, TreeSet<Long> times) {
        return new Take(
                take.place(),
                take.weight(),
                times.headSet(take.earliest()).size(),
                take.hasDeadline() ? times.headSet(take.latest()).size() : Take.INFINITY);
    }
}
