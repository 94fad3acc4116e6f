package org.reachline.proof.line;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.reachline.model.Formula;
import org.reachline.model.Transition.Put;
import org.reachline.model.Transition.Take;
import org.reachline.proof.cover.CoverMode;
import org.reachline.proof.cover.CoverTransition;
import org.reachline.proof.cover.CoverTransition.Origin;
import org.reachline.proof.cover.CoverTransition.Start;
import org.reachline.proof.cover.Logic;

/**
 * Holds a cover to some {@link StayLimit}s. Each gets one token on three more places: in a first stay, in none, and in a later one. It follows
 * the condition at once, before anything else may fire, and the limits are the caps of those places. So each real run is still one of the cover, with
 * these steps in between, and the token has never been on its place for longer than the real stay has lasted.
 *
 * <p>If a limit needs the excuse, one more token tells whether that holds. It may move at any time, since the cover may lack the stations of the
 * excuse. A real run moves it just before each step that changes the excuse. The further steps hide a loop of switches, so such a cover serves only
 * for bounds on times, and only in a line without such loops. Immutable.
 */
public final class StayClocks {
    private static final int FIRST = 0;
    private static final int NO_STAY = 1;
    private static final int LATER = 2;
    private static final int PLACES_PER_LIMIT = 3;

    private final CoverPlaces places;
    private final List<StayLimit> limits;
    private final Predicate<LineSwitch> carries;
    private final int firstPlace;
    private final boolean hasExcuse;

    /** The first of the two places for the excuse. The second is marked while that holds. */
    private final int calm;

    /** The limits were proved with one excuse, and over these switches. */
    StayClocks(CoverPlaces places, List<StayLimit> limits, Predicate<LineSwitch> carries) {
        checkArgument(
                limits.stream()
                        .map(StayLimit::condition)
                        .allMatch(own -> places.bound(own, true).equals(places.bound(own, false))),
                "a cover that hides a condition cannot tell its first stay from a later one");
        this.places = places;
        this.limits = limits;
        this.carries = carries;
        firstPlace = places.tokenLimits(false).size();
        hasExcuse = limits.stream().anyMatch(StayLimit::needsExcuse);
        calm = placeOf(limits.size(), FIRST);
    }

    private int placeOf(int limit, int state) {
        return firstPlace + PLACES_PER_LIMIT * limit + state;
    }

    private int endPlace() {
        return calm + (hasExcuse ? 2 : 0);
    }

    /** Returns the markings that stand only for states in which the excuse holds, whatever the cover's stations show. */
    public Formula excused() {
        return hasExcuse ? Logic.marked(calm + 1) : Logic.FALSE;
    }

    /** Returns the markings in which the condition of a limit has failed at some time since its last first stay began. */
    public Formula pastFirstStay(StayLimit limit) {
        return Logic.not(Logic.marked(placeOf(limits.indexOf(limit), FIRST)));
    }

    List<Integer> addTo(List<Integer> tokenLimits) {
        List<Integer> more = new ArrayList<>(tokenLimits);
        more.addAll(Collections.nCopies(endPlace() - firstPlace, 1));
        return more;
    }

    boolean areUnchangedBy(LineSwitch change) {
        return limits.isEmpty() || carries.test(change);
    }

    /** Adds its places to those that a switch keeps, unless that ends the stays. */
    BitSet addTo(BitSet kept, LineSwitch change) {
        kept.set(firstPlace, endPlace(), areUnchangedBy(change));
        return kept;
    }

    CoverMode addTo(CoverMode own, int mode) {
        if (limits.isEmpty()) {
            return own;
        }
        List<Integer> tokens = new ArrayList<>(own.tokens());
        SortedMap<Integer, Integer> caps = new TreeMap<>(own.caps());
        List<CoverTransition> following = new ArrayList<>();
        List<Formula> settled = new ArrayList<>();
        for (int index = 0; index < limits.size(); index++) {
            StayLimit limit = limits.get(index);
            Formula stays = Logic.and(
                    Logic.constant(limit.all().containsKey(mode)),
                    places.bound(limit.condition(), false),
                    limit.needsExcuse() ? Logic.marked(calm) : Logic.TRUE);
            int first = placeOf(index, FIRST);
            int none = placeOf(index, NO_STAY);
            int later = placeOf(index, LATER);
            tokens.addAll(List.of(1, 0, 0));
            Formula inTurn = Logic.join(true, settled);
            following.add(move(first, none, Logic.and(inTurn, Logic.not(stays)), Start.DUE));
            following.add(move(none, later, Logic.and(inTurn, stays), Start.DUE));
            following.add(move(later, none, Logic.and(inTurn, Logic.not(stays)), Start.DUE));
            settled.add(Logic.join(
                    false,
                    List.of(
                            Logic.and(Logic.marked(none), Logic.not(stays)),
                            Logic.and(Logic.not(Logic.marked(none)), stays))));
            addCap(first, limit.all(), mode, caps);
            addCap(later, limit.later(), mode, caps);
        }
        Formula free = Logic.join(true, settled);
        if (hasExcuse) {
            tokens.addAll(List.of(1, 0));
            following.add(move(calm, calm + 1, free, Start.ANYTIME));
            following.add(move(calm + 1, calm, free, Start.ANYTIME));
        }
        List<CoverTransition> transitions = new ArrayList<>();
        own.transitions()
                .forEach(transition ->
                        transitions.add(transition.start() == Start.FORCED ? transition : onlyIf(free, transition)));
        transitions.addAll(following);
        return new CoverMode(
                tokens,
                transitions,
                caps,
                own.ports(),
                own.options(),
                own.urgent(),
                own.mayBeFrozen(),
                own.impossible(),
                own.timeDiverges(),
                own.facts(),
                own.signals());
    }

    private static void addCap(int place, Map<Integer, Integer> byMode, int mode, Map<Integer, Integer> caps) {
        Integer cap = byMode.get(mode);
        if (cap != null) {
            caps.put(place, cap);
        }
    }

    private static CoverTransition move(int from, int to, Formula guard, Start start) {
        return new CoverTransition(
                List.of(new Take(from, 1, 0, Take.INFINITY)),
                List.of(new Put(to, 1)),
                guard,
                List.of(),
                false,
                start,
                Origin.EXACT,
                CoverTransition.NO_OPTION,
                new BitSet());
    }

    private static CoverTransition onlyIf(Formula condition, CoverTransition own) {
        return new CoverTransition(
                own.takes(),
                own.puts(),
                Logic.and(own.guard(), condition),
                own.triggers(),
                own.needsAllTriggers(),
                own.start(),
                own.origin(),
                own.option(),
                own.inputs());
    }
}
