package org.reachline.tools.generate.night;

import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.reachline.tools.generate.line.Argument.Count;
import org.reachline.tools.generate.line.Argument.Delay;
import org.reachline.tools.generate.line.Argument.Window;
import org.reachline.tools.generate.line.Draws;
import org.reachline.tools.generate.line.Equipment;
import org.reachline.tools.generate.line.Line;
import org.reachline.tools.generate.line.PortConnection;

/** Edits a line's instances and connections. Each edit is empty if nothing suits it. Not thread-safe. */
final class LineEditor {
    /** Signals of numbered equipment that can be read wrongly without making parts or pallets out of nothing. */
    private static final Pattern SENSOR = Pattern.compile("[a-z]+\\d+\\.(?:full|room|value|shut|workable)");

    private static final Pattern FORGETTABLE =
            Pattern.compile("\\w+\\.(?:timeout|disarm|stop|reset|blocked|held|spoil|part|broke\\d)");

    private final WorkingCopy copy;
    private final Line line;
    private final Random random;

    LineEditor(WorkingCopy copy, Random random) {
        this.copy = copy;
        this.line = copy.line();
        this.random = random;
    }

    /** Draws a change of 2 to 15% either way, which leaves at least one tick. */
    static int shift(int ticks, Random random) {
        int amount = Math.max(1, (int) Math.round(ticks * (0.02 + 0.13 * random.nextDouble())));
        return Math.max(1 - ticks, random.nextBoolean() ? amount : -amount);
    }

    Optional<Edit> retime() {
        List<Equipment> timed = line.instances().stream()
                .filter(instance -> !instance.arguments().stream().allMatch(Count.class::isInstance))
                .toList();
        Equipment instance = Draws.any(timed, random);
        int index = random.nextInt(instance.arguments().size());
        Equipment changed = instance.withArgument(
                index,
                switch (instance.arguments().get(index)) {
                    case Window window -> window.later(shift(window.fastest(), random));
                    case Delay(int ticks) -> new Delay(ticks + shift(ticks, random));
                    case Count count -> count;
                });
        return Optional.of(edit("changes " + instance.text() + " to " + changed.text(), line.withInstance(changed)));
    }

    /** Lets an input read the same signal from other equipment of the same kind. */
    Optional<Edit> rewire() {
        return anyConnection(wire -> SENSOR.matcher(wire.source()).matches())
                .flatMap(old -> anyConnection(other -> !other.source().equals(old.source())
                                && withoutNumber(other.source()).equals(withoutNumber(old.source())))
                        .map(other -> rewire(old, new PortConnection(other.source(), old.target()))));
    }

    Optional<Edit> forgetConnection() {
        return anyConnection(wire -> FORGETTABLE.matcher(wire.target()).matches())
                .map(forgotten -> edit(
                        "drops " + forgotten.text(),
                        line.withConnections(line.connections().stream()
                                .filter(wire -> !wire.equals(forgotten))
                                .toList())));
    }

    private Edit rewire(PortConnection old, PortConnection changed) {
        List<PortConnection> connections = line.connections().stream()
                .map(wire -> wire.equals(old) ? changed : wire)
                .toList();
        return edit("changes " + old.text() + " to " + changed.text(), line.withConnections(connections));
    }

    private Optional<PortConnection> anyConnection(Predicate<PortConnection> wanted) {
        List<PortConnection> suitable =
                line.connections().stream().filter(wanted).toList();
        return suitable.isEmpty() ? Optional.empty() : Optional.of(Draws.any(suitable, random));
    }

    private Edit edit(String description, Line changed) {
        return new Edit(line.name(), description, copy.with(changed));
    }

    private static String withoutNumber(String port) {
        return port.replaceFirst("\\d+\\.", ".");
    }
}
