package org.reachline.generate.text;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.reachline.generate.plant.Library;
import org.reachline.generate.plant.Line;
import org.reachline.generate.plant.Mode;
import org.reachline.generate.plant.Stage;

/** The file of one line: a configuration for each mode, and the switches that take it from one to the next. */
final class LineText {
    private final Line line;
    private final Library library;
    private final StringBuilder text = new StringBuilder();

    private LineText(Line line, Library library) {
        this.line = line;
        this.library = library;
    }

    static String of(Line line, Library library) {
        return new LineText(line, library).write();
    }

    /** Returns the switch by which the plant stops making this line's product. */
    static String shutdown(Line line) {
        return "switch stop" + line.name() + " : " + line.name() + " -> Standby when " + delivering(line) + " and "
                + line.route().getFirst().instance() + ".waiting\n";
    }

    private String write() {
        line.modules().forEach(module -> text.append("import \"../modules/" + module + ".tnces\"\n"));
        RouteText normal = RouteText.of(line.route(), library);
        text.append("\nconfiguration " + line.name() + " {\n");
        normal.all().forEach(this::append);
        text.append("}\n");
        List<Mode> modes = line.modes();
        if (modes.size() > 1) {
            modes.stream().skip(1).forEach(mode -> writeVariant(mode, normal));
            text.append('\n');
            for (int index = 0; index < modes.size(); index++) {
                writeSwitch(modes.get(index), modes.get((index + 1) % modes.size()));
            }
        }
        return text.toString();
    }

    private void writeVariant(Mode mode, RouteText normal) {
        text.append("\nconfiguration " + mode.name() + " extends " + line.name() + " {\n");
        if (mode instanceof Mode.Bypassed bypassed) {
            text.append("  remove " + bypassed.instance() + "\n");
        }
        Set<String> inherited = normal.all().collect(Collectors.toSet());
        RouteText.of(mode.applyTo(line.route()), library)
                .all()
                .filter(declaration -> !inherited.contains(declaration))
                .forEach(this::append);
        text.append("}\n");
    }

    /** A station is changed over only while it is empty, so no part and no pallet is lost. */
    private void writeSwitch(Mode source, Mode target) {
        List<Stage> kept = target.applyTo(line.route());
        text.append("switch to" + target.name() + " : " + source.name() + " -> " + target.name());
        text.append("\n  when " + delivering(line));
        source.applyTo(line.route()).stream()
                .filter(stage -> !kept.contains(stage))
                .forEach(stage -> text.append(" and " + RouteText.emptyPlace(stage, library)));
        text.append(" keep all\n");
    }

    /** Every switch waits for a finished part, so a jammed line is a deadlock and cannot be switched away from. */
    private static String delivering(Line line) {
        return line.route().getLast().instance() + ".packing";
    }

    private void append(String declaration) {
        text.append("  " + declaration + "\n");
    }
}
