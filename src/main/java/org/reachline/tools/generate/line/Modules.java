package org.reachline.tools.generate.line;

import com.google.common.collect.ImmutableMap;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Converts between model text and modules by name, each as the text that follows its name. */
public final class Modules {
    private static final Pattern MODULE =
            Pattern.compile("^module (\\w+)(.*?^}\n)", Pattern.MULTILINE | Pattern.DOTALL);

    /** The modules that all lines share. */
    public static final Map<String, String> LIBRARY = read("library");

    private Modules() {}

    /** Reads a resource. Comments outside its modules are dropped. */
    static Map<String, String> read(String resource) {
        return MODULE.matcher(ResourceText.read(Modules.class, resource + ".tnces"))
                .results()
                .collect(ImmutableMap.toImmutableMap(module -> module.group(1), module -> module.group(2)));
    }

    public static String text(Map<String, String> modules) {
        return modules.entrySet().stream()
                .map(module -> "module " + module.getKey() + module.getValue() + "\n")
                .collect(Collectors.joining());
    }
}
