package org.reachline.model.language.expansion;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.reachline.model.Location;
import org.reachline.model.language.syntax.LooseTail;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.text.IdleLine;

/** Finds the modes, switch statements and ranges that come to nothing wherever they are written out, and the parts of formulas that are dropped. Not thread-safe. */
final class IdleLines {
    private final Map<Location, IdleLine> suspects = new LinkedHashMap<>();
    private final Set<Location> effective = new HashSet<>();

    void noteSwitch(Name statement, boolean makesAny) {
        note(
                statement.location(),
                makesAny,
                () -> new IdleLine(
                        "switch " + statement.text(),
                        statement.location(),
                        "switch %s makes no switch, since no two configurations fit its sides"
                                .formatted(statement.text())));
    }

    /** It is lost there, whatever becomes of it elsewhere. */
    void noteDropped(LooseTail part) {
        note(
                part.location(),
                false,
                () -> new IdleLine(
                        part.joiner() + " " + part.text(),
                        part.location(),
                        "what follows this '%2$s' belongs to the '%1$s' before it, and is dropped where that has no values; put the '%1$s' in parentheses"
                                .formatted(part.quantifier(), part.joiner())));
    }

    /** Tells of one writing out of the text at a location. */
    void note(Location location, boolean hasEffect, Supplier<IdleLine> complaint) {
        if (hasEffect) {
            effective.add(location);
        } else {
            suspects.computeIfAbsent(location, _ -> complaint.get());
        }
    }

    List<IdleLine> all(List<Collection<Types.Value>> modes, Configurations configurations) {
        List<IdleLine> all = new ArrayList<>();
        for (Collection<Types.Value> values : modes) {
            List<Types.Value> unused = values.stream()
                    .filter(value -> !configurations.hasModeValue(value.name().text()))
                    .toList();
            if (!unused.isEmpty() && unused.size() == values.size()) {
                all.add(unusedMode(unused.getFirst().type().name()));
            } else {
                unused.forEach(value -> all.add(unusedValue(value)));
            }
        }
        suspects.values().stream()
                .filter(line -> !effective.contains(line.location()))
                .forEach(all::add);
        return all;
    }

    private static IdleLine unusedMode(Name mode) {
        return new IdleLine(
                "mode " + mode.text(),
                mode.location(),
                "no configuration has the mode %1$s, so none of its values is checked; give it to one, as in 'configuration Line[%1$s]'"
                        .formatted(mode.text()));
    }

    private static IdleLine unusedValue(Types.Value value) {
        String name = value.name().text();
        return new IdleLine(
                "value " + name,
                value.name().location(),
                "no configuration has the value %s of the mode %s, so it is not checked"
                        .formatted(name, value.type().name().text()));
    }
}
