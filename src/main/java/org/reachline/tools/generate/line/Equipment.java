package org.reachline.tools.generate.line;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.reachline.tools.generate.line.Argument.Window;

/** One piece of equipment, sensor or controller in a line. */
public record Equipment(String name, String module, List<Argument> arguments) {
    public Equipment withArgument(int index, Argument argument) {
        List<Argument> changed = new ArrayList<>(arguments);
        changed.set(index, argument);
        return new Equipment(name, module, List.copyOf(changed));
    }

    /** Returns this with its first window later by so many thirds of its fastest time. */
    Equipment slowed(int thirds) {
        for (int index = 0; index < arguments.size(); index++) {
            if (arguments.get(index) instanceof Window window) {
                return withArgument(index, window.later(thirds * Math.max(1, window.fastest() / 3)));
            }
        }
        throw new IllegalStateException(name + " has no window");
    }

    public String text() {
        String declaration = "instance " + name + " : " + module;
        return arguments.isEmpty()
                ? declaration
                : arguments.stream().map(Argument::text).collect(Collectors.joining(", ", declaration + "(", ")"));
    }
}
