package org.reachline.compose.relation;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.compose.diagram.Arc;
import org.reachline.compose.diagram.Relation;
import org.reachline.compose.diagram.Relations;
import org.reachline.compose.layout.ComponentLevel;
import org.reachline.semantics.space.ComponentAction;

/**
 * The relation in which each of some levels makes one local move, and all agree on the signals between them. What
 * passes from a level to the next is one constraint: the signals set so far, and what the moves so far demand of the
 * levels below. Each joint move is exactly one path of the relation.
 */
final class JointMove {
    private final LevelWiring wiring;
    private final Relations relations;
    private final Constraints constraints;
    private final CrossingSignals signals;
    private final BitSet support;
    private final LocalMoves moves;
    private final int lastStart;
    private final Map<Position, Relation> positions = new HashMap<>();

    /** For each level, the effects of its actions by their numbers, as far as they are known. */
    private final Map<Integer, List<@Nullable Effect>> effects = new HashMap<>();

    private interface LocalMoves {
        int[] of(int level, int value);
    }

    private record Position(int level, int constraint, boolean started) {}

    private record Effect(int constraint, boolean starts, List<Integer> fired) {}

    private JointMove(
            LevelWiring wiring,
            Relations relations,
            Constraints constraints,
            BitSet transitions,
            BitSet support,
            LocalMoves moves,
            int lastStart) {
        this.wiring = wiring;
        this.relations = relations;
        this.constraints = constraints;
        this.signals = new CrossingSignals(wiring, constraints, transitions);
        this.support = support;
        this.moves = moves;
        this.lastStart = lastStart;
    }

    /** Steps as a relation of the highest level that they change or test. */
    record Anchored(int top, Relation relation) {}

    /** Returns the steps that start with any of these transitions. */
    static Anchored steps(LevelWiring wiring, Relations relations, Constraints constraints, List<Integer> starters) {
        BitSet cone = wiring.cone(starters);
        BitSet support = wiring.support(cone);
        // A signal whose level the relation left out could take any value, so the relation starts at the first of them.
        int top = support.nextSetBit(0);
        Map<Integer, BitSet> possible = new HashMap<>();
        LocalMoves moves = (level, value) -> wiring.levels()
                .get(level)
                .steps(
                        value,
                        possible.computeIfAbsent(
                                level, _ -> localPart(wiring.levels().get(level), cone)));
        int lastStart =
                starters.stream().mapToInt(wiring::levelOfTransition).max().orElseThrow();
        return new Anchored(
                top,
                new JointMove(wiring, relations, constraints, cone, support, moves, lastStart)
                        .at(new Position(top, Constraints.TRUE, false)));
    }

    /** Returns the passing of one unit of time, where no transition is due. */
    static Relation tick(LevelWiring wiring, Relations relations, Constraints constraints) {
        BitSet spontaneous = new BitSet();
        wiring.spontaneous().forEach(spontaneous::set);
        BitSet everywhere = new BitSet();
        everywhere.set(0, wiring.levels().size());
        LocalMoves moves = (level, value) -> wiring.levels().get(level).tick(value);
        return new JointMove(wiring, relations, constraints, spontaneous, everywhere, moves, 0)
                .at(new Position(0, Constraints.TRUE, true));
    }

    private static BitSet localPart(ComponentLevel level, BitSet transitions) {
        List<Integer> own = level.component().transitions();
        BitSet local = new BitSet();
        IntStream.range(0, own.size())
                .filter(index -> transitions.get(own.get(index)))
                .forEach(local::set);
        return local;
    }

    private Relation at(Position position) {
        if (position.level() >= support.length()) {
            checkState(position.constraint() == Constraints.TRUE, "a signal outlives its readers");
            return Relation.IDENTITY;
        }
        return positions.computeIfAbsent(position, _ -> {
            if (!support.get(position.level())) {
                Position next = new Position(position.level() + 1, position.constraint(), position.started());
                return relations.of(value -> Arc.to(value, at(next)));
            }
            BitSet ending = signals.endingAt(position.level());
            Map<Integer, Integer> passedOn = new HashMap<>();
            return relations.of(value -> arcs(
                    position,
                    value,
                    constraint -> passedOn.computeIfAbsent(constraint, _ -> constraints.forget(constraint, ending))));
        });
    }

    private Arc arcs(Position position, int value, IntUnaryOperator passOn) {
        int level = position.level();
        int given = constraints.and(position.constraint(), signals.ofState(level, value));
        Arc arcs = Arc.END;
        int[] pairs = given == Constraints.FALSE ? new int[0] : moves.of(level, value);
        for (int index = 0; index < pairs.length; index += 2) {
            Effect effect = effect(level, pairs[index]);
            boolean started = position.started() || effect.starts();
            int constraint = constraints.and(given, effect.constraint());
            if (constraint != Constraints.FALSE && (started || level < lastStart)) {
                Relation below = at(new Position(level + 1, passOn.applyAsInt(constraint), started));
                arcs = new Arc(pairs[index + 1], below, effect.fired(), arcs);
            }
        }
        return arcs;
    }

    private Effect effect(int level, int number) {
        List<@Nullable Effect> known = effects.computeIfAbsent(level, _ -> new ArrayList<>());
        while (known.size() <= number) {
            known.add(null);
        }
        Effect effect = known.get(number);
        if (effect == null) {
            ComponentLevel owner = wiring.levels().get(level);
            ComponentAction action = owner.action(number);
            List<Integer> fired = action.fired().stream()
                    .map(owner.component().transitions()::get)
                    .toList();
            effect = new Effect(signals.ofAction(level, action), action.kind() == ComponentAction.Kind.START, fired);
            known.set(number, effect);
        }
        return effect;
    }
}
