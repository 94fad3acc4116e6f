package org.reachline.tools.generate.line;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Writes a line in the model language. */
public final class LineText {
    private LineText() {}

    /** Returns a whole model that holds just this line. */
    public static String alone(Line line) {
        Map<String, String> used = new TreeMap<>(Modules.LIBRARY);
        used.keySet().removeIf(module -> !line.uses(module));
        return Modules.text(used) + of(line) + "\ninitial " + line.name() + "\n"
                + line.settings().stream().map(setting -> setting + "\n").collect(Collectors.joining());
    }

    /** Returns the line's own modules, its configurations and the switches between them. */
    public static String of(Line line) {
        return Modules.text(line.modules()) + configurations(line);
    }

    /** Returns the line's configurations and the switches between them. */
    public static String configurations(Line line) {
        List<String> declarations = new ArrayList<>();
        line.instances().forEach(instance -> declarations.add(instance.text()));
        line.connections().forEach(connection -> declarations.add(connection.text()));
        declarations.addAll(line.invariants());
        StringBuilder text = new StringBuilder();
        text.append("configuration ").append(line.name()).append(ModuleText.block(declarations));
        line.cycles().forEach(cycle -> text.append(cycle(line.name(), cycle)));
        return text.toString();
    }

    /** The way back undoes every change of the cycle at once, so it needs the conditions of them all. */
    private static String cycle(String first, List<LineMode> modes) {
        StringBuilder text = new StringBuilder();
        String previous = first;
        for (LineMode mode : modes) {
            text.append("\nconfiguration %s extends %s".formatted(mode.name(), previous))
                    .append(ModuleText.block(List.of(mode.change())))
                    .append("switch to_%1$s : %2$s -> %1$s when %3$s keep %4$s\n"
                            .formatted(mode.name(), previous, mode.when(), mode.kept()));
            previous = mode.name();
        }
        String all = modes.stream().map(LineMode::when).distinct().collect(Collectors.joining(" and "));
        return text
                + "switch from_%1$s : %1$s -> %2$s when %3$s keep %4$s\n"
                        .formatted(previous, first, all, modes.getLast().kept());
    }
}
