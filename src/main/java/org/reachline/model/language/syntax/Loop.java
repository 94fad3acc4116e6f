package org.reachline.model.language.syntax;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Location;

/**
 * The head of a loop, of {@code all}, {@code any} or {@code sum}, or the brackets of a declared name. It runs through each
 * combination of its ranges that passes its filter, the last range fastest.
 */
public record Loop(List<Range> ranges, Template<Boolean> filter, Location location) {
    /** The values of one index. A variable holds each in turn, unless it is null. */
    public record Range(@Nullable String variable, Template<List<Index>> values) {}

    /** One combination, and the scope in which the variables have it. */
    public record Turn(Scope scope, List<Index> indices) {}

    /** Returns the turns. Each combination is charged so many tokens before it is made, so a huge loop is refused at once. */
    public List<Turn> turns(Scope scope, long tokens) {
        List<Turn> turns = List.of(new Turn(scope, List.of()));
        for (Range range : ranges) {
            List<Turn> longer = new ArrayList<>();
            for (Turn turn : turns) {
                List<Index> values = range.values().in(turn.scope());
                turn.scope().spend(Math.max(1, values.size()) * tokens, location);
                for (Index value : values) {
                    List<Index> indices = new ArrayList<>(turn.indices());
                    indices.add(value);
                    longer.add(new Turn(
                            range.variable() == null
                                    ? turn.scope()
                                    : turn.scope().with(range.variable(), value),
                            indices));
                }
            }
            turns = longer;
        }
        return turns.stream().filter(turn -> filter.in(turn.scope())).toList();
    }
}
