package org.reachline.compose.layout;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.reachline.compose.diagram.Meter;
import org.reachline.model.State;
import org.reachline.space.SpaceLimitException;

/** A level for one place without a clock. */
public final class PlaceLevel implements Level {
    private static final int BYTES_PER_STATE = 80;

    private final int place;
    private final TokenCeiling ceiling;
    private final Meter meter;
    private final List<Integer> tokens = new ArrayList<>();
    private final Map<Integer, Integer> values = new HashMap<>();

    PlaceLevel(int place, int declaredTokens, TokenCeiling ceiling, Meter meter) {
        this.ceiling = ceiling;
        this.place = place;
        this.meter = meter;
        valueOf(declaredTokens);
    }

    public int tokens(int value) {
        return tokens.get(value);
    }

    public int valueOf(long count) {
        ceiling.check(count);
        if (tokens.size() > MAX_STATES) {
            throw new SpaceLimitException("a place takes too many values");
        }
        return values.computeIfAbsent((int) count, key -> {
            meter.allocate(BYTES_PER_STATE);
            tokens.add(key);
            return tokens.size() - 1;
        });
    }

    @Override
    public List<Integer> places() {
        return List.of(place);
    }

    @Override
    public int exploredStates() {
        return tokens.size();
    }

    @Override
    public State state(int value) {
        return new State(0, new int[] {tokens(value)}, new long[1]);
    }

    @Override
    public int value(State state) {
        return valueOf(state.marking()[0]);
    }

    @Override
    public int later(int value, long units) {
        return value;
    }
}
