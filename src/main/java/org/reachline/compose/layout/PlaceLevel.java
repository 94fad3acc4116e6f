package org.reachline.compose.layout;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.reachline.compose.diagram.Meter;
import org.reachline.model.Configuration;
import org.reachline.model.State;
import org.reachline.semantics.space.SpaceLimitException;
import org.reachline.states.encoding.structure.PlaceEffect;

/** A level for one place without a clock, or for several of which no two are ever marked together. Not thread-safe. */
public final class PlaceLevel implements Level {
    public static final int NO_PLACE = -1;
    /** The result of effects that cannot happen at a value. */
    public static final int DISABLED = -1;
    /** The result of effects that pass the {@link TokenCeiling}. */
    public static final int OVERFLOW = -2;

    private static final int BYTES_PER_STATE = 100;

    private final List<Integer> places;
    private final TokenCeiling ceiling;
    private final Meter meter;
    private final List<Marking> markings = new ArrayList<>();
    private final Map<Marking, Integer> values = new HashMap<>();

    /** The one place that is marked. */
    private record Marking(int place, int tokens) {
        static final Marking EMPTY = new Marking(NO_PLACE, 0);

        int tokensOn(int other) {
            return other == place ? tokens : 0;
        }
    }

    PlaceLevel(List<Integer> places, Configuration net, TokenCeiling ceiling, Meter meter) {
        this.places = places;
        this.ceiling = ceiling;
        this.meter = meter;
        valueOf(markingOf(places.stream()
                .mapToInt(place -> net.places().get(place).tokens())
                .toArray()));
    }

    /** Returns the place that is marked at a value, or {@link #NO_PLACE}. */
    public int markedPlace(int value) {
        return markings.get(value).place();
    }

    /** Whether a value meets the needs of some effects on this level's places. */
    public boolean allows(int value, List<PlaceEffect> effects) {
        Marking marking = markings.get(value);
        for (PlaceEffect effect : effects) {
            if (!effect.allows(marking.tokensOn(effect.place()))) {
                return false;
            }
        }
        return true;
    }

    /**
     * Returns the value after some effects on this level's places. Those that would mark two of them are disabled, since
     * another level must then forbid their transition.
     */
    public int after(int value, List<PlaceEffect> effects) {
        if (!allows(value, effects)) {
            return DISABLED;
        }
        Marking before = markings.get(value);
        Marking after = effects.stream().anyMatch(effect -> effect.place() == before.place()) ? Marking.EMPTY : before;
        for (PlaceEffect effect : effects) {
            long tokens = before.tokensOn(effect.place()) + effect.change();
            if (tokens > ceiling.tokens()) {
                return OVERFLOW;
            }
            if (tokens > 0) {
                if (after.tokens() > 0) {
                    return DISABLED;
                }
                after = new Marking(effect.place(), (int) tokens);
            }
        }
        return valueOf(after);
    }

    public SpaceLimitException overflow() {
        return ceiling.exceeded();
    }

    @Override
    public List<Integer> places() {
        return places;
    }

    @Override
    public int exploredStates() {
        return markings.size();
    }

    @Override
    public State state(int value) {
        int[] tokens = places.stream().mapToInt(markings.get(value)::tokensOn).toArray();
        return new State(0, tokens, new long[tokens.length]);
    }

    @Override
    public int value(State state) {
        return valueOf(markingOf(state.marking()));
    }

    @Override
    public int later(int value, long units) {
        return value;
    }

    private Marking markingOf(int[] tokens) {
        Marking marking = Marking.EMPTY;
        for (int local = 0; local < tokens.length; local++) {
            if (tokens[local] > 0) {
                checkArgument(marking.tokens() == 0, "two places of one level are marked");
                marking = new Marking(places.get(local), tokens[local]);
            }
        }
        return marking;
    }

    private int valueOf(Marking marking) {
        if (markings.size() > MAX_STATES) {
            throw new SpaceLimitException("a place takes too many values");
        }
        return values.computeIfAbsent(marking, _ -> {
            meter.allocate(BYTES_PER_STATE);
            markings.add(marking);
            return markings.size() - 1;
        });
    }
}
