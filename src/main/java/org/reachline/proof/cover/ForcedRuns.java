package org.reachline.proof.cover;

import static org.reachline.proof.cover.CoverQuery.NONE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Wins markings of a {@link Game} by a run that cannot go on for ever: one during which a clock does not restart, or a {@link SurePath}. A
 * marking is <i>held</i> if each step that such a run may take from it wins, or goes on to a held marking. It follows all renamings of one
 * way at once. One thread uses it at a time.
 */
final class ForcedRuns {
    private static final BitSet NOWHERE = new BitSet();

    final Orbit<Way> ways;

    private final Game game;
    private final Arena arena;
    private final CoverGraph graph;

    /** By way, the markings in which the run can be at all, and those that are held and not yet won. */
    private final BitSet[] domains;

    private final List<BitSet> held;

    /** How many of the game's gains it has seen, or -1 at first. */
    private int seenGains = -1;

    /** Each way and marking that has been added to the held ones, and is not yet confirmed. */
    private final IntArrayList added;

    /** A goal, with the place whose clock forces the run, or else a path. */
    record Way(int goal, int place, @Nullable SurePath path) {}

    /** @param added a list to work in, which the runs of one game share */
    ForcedRuns(Game game, Way first, IntArrayList added) {
        this.game = game;
        this.added = added;
        arena = game.arena;
        graph = arena.graph;
        ways = new Orbit<>(graph.symmetry, first, this::renamed);
        arena.meter.charge(ways.heapBytes());
        domains = ways.members.stream().map(this::domainOf).toArray(BitSet[]::new);
        held = Stream.generate(BitSet::new).limit(ways.size()).toList();
    }

    private Way renamed(CoverRenaming renaming, Way way) {
        int goal = game.goals.indexOf(renaming.of(game.goals.members.get(way.goal)));
        return way.path == null
                ? new Way(goal, renaming.places()[way.place], null)
                : new Way(goal, NONE, renaming.of(way.path));
    }

    private BitSet domainOf(Way way) {
        BitSet domain = new BitSet();
        if (way.path == null) {
            domain.or(arena.stoppedBy.getOrDefault(way.place, NOWHERE));
            domain.or(arena.waitingOn.getOrDefault(way.place, NOWHERE));
        } else {
            int goal = way.path.state();
            domain.or(goal == NONE ? arena.reached : arena.where(marking -> !graph.holds(goal, marking)));
        }
        domain.and(game.through.get(way.goal));
        // The held markings are some of these.
        arena.meter.charge(2 * SearchMeter.bytesOf(domain));
        return domain;
    }

    /** Wins all that it can now. A marking that was not held the last time must have a path through held ones to one that was won since. */
    void advance() {
        added.clear();
        if (seenGains < 0) {
            for (int way = 0; way < ways.size(); way++) {
                BitSet own = domains[way];
                for (int marking = own.nextSetBit(0); marking >= 0; marking = own.nextSetBit(marking + 1)) {
                    add(way, marking);
                }
            }
        } else {
            addSourcesOfGains();
        }
        seenGains = game.gains.size();
        dropAllThatAreNotHeld();
        for (int at = 0; at < added.size(); at += 2) {
            Way way = ways.members.get(added.getInt(at));
            int marking = added.getInt(at + 1);
            if (held.get(added.getInt(at)).get(marking)
                    && (way.path == null || graph.holds(way.path.region(), marking))) {
                game.win(way.goal, marking);
            }
        }
        arena.meter.refund(added.size() / 2L * Arena.BYTES_PER_PAIR);
        arena.search.spend(added.size() / 2);
    }

    private void addSourcesOfGains() {
        Arena.MemberAction addIfHopeful = (way, marking) -> {
            if (isOpen(way, marking) && !held.get(way).get(marking) && isHeld(way, marking, true)) {
                add(way, marking);
            }
        };
        for (int at = seenGains; at < game.gains.size(); at += 2) {
            arena.meter.tick(ways.size());
            for (int way = 0; way < ways.size(); way++) {
                if (ways.members.get(way).goal == game.gains.getInt(at)) {
                    arena.forEachSource(ways, way, game.gains.getInt(at + 1), addIfHopeful);
                }
            }
        }
        for (int at = 0; at < added.size(); at += 2) {
            arena.forEachSource(ways, added.getInt(at), added.getInt(at + 1), addIfHopeful);
        }
    }

    private boolean isOpen(int way, int marking) {
        return domains[way].get(marking)
                && !game.won.get(ways.members.get(way).goal).get(marking);
    }

    private void add(int way, int marking) {
        arena.meter.tick(1);
        if (isOpen(way, marking)) {
            arena.meter.charge(Arena.BYTES_PER_PAIR);
            held.get(way).set(marking);
            added.add(way);
            added.add(marking);
        }
    }

    private void dropAllThatAreNotHeld() {
        IntArrayList dropped = new IntArrayList();
        Arena.MemberAction dropUnlessHeld = (way, marking) -> {
            if (held.get(way).get(marking) && isOpen(way, marking) && !isHeld(way, marking, false)) {
                held.get(way).clear(marking);
                dropped.push(marking);
                dropped.push(way);
            }
        };
        for (int at = 0; at < added.size(); at += 2) {
            dropUnlessHeld.accept(added.getInt(at), added.getInt(at + 1));
        }
        while (!dropped.isEmpty()) {
            arena.forEachSource(ways, dropped.popInt(), dropped.popInt(), dropUnlessHeld);
        }
    }

    /** @param hopefully whether to take each marking for held that the run can be in */
    private boolean isHeld(int index, int marking, boolean hopefully) {
        arena.meter.tick(1);
        Way way = ways.members.get(index);
        IntPredicate goesOn = edge -> {
            int next = ways.after(graph.renaming(edge), index);
            return game.wins(way.goal, edge)
                    || ((hopefully ? domains[next] : held.get(next)).get(graph.knownTarget(edge))
                            && !ends(way, graph.move(edge)));
        };
        return way.path == null ? isHeldByClock(way, marking, goesOn) : isHeldByPath(way, way.path, marking, goesOn);
    }

    private static boolean ends(Way way, CoverMove step) {
        return way.path == null ? step.restarts().get(way.place) : step.has(way.path.signal());
    }

    private boolean isHeldByClock(Way way, int marking, IntPredicate goesOn) {
        return game.runsByItself(marking)
                && (game.eachNaturalGroupWins(marking, goesOn)
                        || game.hasWinningOption(
                                marking,
                                edge -> graph.isSure(edge) && graph.move(edge).natural(),
                                goesOn))
                && (arena.stoppedBy.getOrDefault(way.place, NOWHERE).get(marking)
                        || game.hasWinningOption(
                                marking,
                                edge -> graph.isLate(edge) && graph.move(edge).waitsOn() == way.place,
                                goesOn));
    }

    private boolean isHeldByPath(Way way, SurePath path, int marking, IntPredicate goesOn) {
        if (path.opens() != NONE && (!game.switching || graph.mayBeFrozen(marking))) {
            return false;
        }
        return !arena.anyEdge(marking, edge -> {
            CoverMove move = graph.move(edge);
            CoverSwitch change = move.change();
            if (change == null) {
                return arena.isTaken(edge) && (move.natural() || move.has(path.operators())) && !goesOn.test(edge);
            }
            return path.opens() != NONE
                    && change.marks().get(path.opens())
                    && (move.isExit() || arena.isTaken(edge))
                    && !game.switchWins(way.goal, edge);
        });
    }
}
