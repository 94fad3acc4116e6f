package org.reachline.tools.generate.night;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.reachline.tools.generate.line.Argument.Window;
import org.reachline.tools.generate.line.Draws;
import org.reachline.tools.generate.line.Equipment;
import org.reachline.tools.generate.line.Line;
import org.reachline.tools.generate.line.Requirement;

/** The properties that a department writes for a line. A <em>station</em> is an instance that has a window. */
final class LineRequirements {
    /** A place that its instance must leave within a window, whatever the rest of the line does. */
    private static final Pattern BUSY_PLACE =
            Pattern.compile("(?m)^  transition \\w+ : (\\w+)\\[(?:lo|cureLo)\\d?, \\w+](?: \\+ p0s\\d)? -> \\w+$");

    private LineRequirements() {}

    /** Returns that each station keeps working, that one responds in time, and that the line can always be stopped. */
    static List<Requirement> usual(WorkingCopy copy) {
        Line line = copy.line();
        List<Requirement> all = new ArrayList<>();
        stations(line)
                .forEach(station -> all.add(
                        Requirement.of(line.name() + "_" + station.name() + "_works", "live " + station.name())));
        responses(copy).reduce((_, later) -> later).ifPresent(all::add);
        if (!copy.plan().canLockUp()) {
            String here = String.join(" or in ", line.configurationNames());
            all.add(Requirement.of(
                    line.name() + "_comes_home",
                    "AG (in %s implies E[in %s U %s])"
                            .formatted(line.name(), here, line.operation().handover())));
        }
        return List.copyOf(all);
    }

    /** Adds or deletes a property, or moves a bound. */
    static Optional<Edit> edit(WorkingCopy copy, Random random) {
        List<Requirement> all = new ArrayList<>(copy.requirements());
        Stream<Requirement> present = Stream.concat(
                all.stream().filter(any -> any.bound().isPresent()),
                all.stream().limit(1));
        List<Requirement> choices = Stream.concat(present, responses(copy)).toList();
        if (choices.isEmpty()) {
            return Optional.empty();
        }
        Requirement drawn = Draws.any(choices, random);
        Requirement edited = drawn.withOtherBound(random);
        String description;
        if (!all.removeIf(old -> old.name().equals(drawn.name()))) {
            all.add(drawn);
            description = "adds " + drawn.text();
        } else if (edited.equals(drawn)) {
            description = "deletes " + drawn.name();
        } else {
            all.add(edited);
            description = "changes a bound: " + edited.text();
        }
        return Optional.of(new Edit(copy.line().name(), description, copy.withRequirements(List.copyOf(all))));
    }

    private static Stream<Equipment> stations(Line line) {
        return line.instances().stream().filter(instance -> slowestTime(instance) > 0);
    }

    /** The bound leaves room for a degraded mode. */
    private static Stream<Requirement> responses(WorkingCopy copy) {
        return stations(copy.line()).flatMap(station -> {
            Matcher busy = BUSY_PLACE.matcher(copy.module(station.module()));
            if (!busy.find()) {
                return Stream.empty();
            }
            String place = station.name() + "." + busy.group(1);
            String name = copy.line().name() + "_" + station.name() + "_responds";
            return Stream.of(Requirement.response(name, place, "not " + place, 2 * slowestTime(station)));
        });
    }

    private static int slowestTime(Equipment instance) {
        return instance.arguments().stream()
                .mapToInt(argument -> argument instanceof Window window ? window.slowest() : 0)
                .max()
                .orElse(0);
    }
}
