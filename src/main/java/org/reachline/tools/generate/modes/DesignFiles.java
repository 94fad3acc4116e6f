package org.reachline.tools.generate.modes;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.text.StringSubstitutor;
import org.reachline.tools.generate.line.ResourceText;
import org.reachline.tools.generate.night.NightManifest;

/**
 * Writes one design from templates: the properties, which import the line, which imports the modules. In a template,
 * {@code ${NAME}} is a value, and {@code @{OPTION|TEXT|OTHERWISE}} depends on an option.
 */
final class DesignFiles {
    private static final Pattern CHOICE = Pattern.compile("@\\{([\\w.]+)\\|([^|]*)\\|([^|}]*)}");

    private DesignFiles() {}

    static void write(LineDesign design, Path folder) throws IOException {
        Map<String, String> values = new HashMap<>();
        design.windows.forEach((name, window) -> values.put(name, window.text()));
        design.numbers.forEach((name, number) -> values.put(name, number.toString()));
        values.put("longest_repair", String.valueOf(design.window("repair").slowest()));
        values.put("fastest_outfeed", String.valueOf(design.window("outfeed").fastest()));
        values.put("slow_outfeed", String.valueOf(design.window("outfeed").slowest() + 1));
        String line = fill("line", values, design)
                + design.products.stream()
                        .map(product -> fill("product", new ProductValues(design, product).addedTo(values), design))
                        .collect(Collectors.joining());
        String main = design.requirements.stream()
                .map(requirement -> requirement.text() + "\n")
                .collect(Collectors.joining("", "import \"line.tnces\"\n\n", ""));
        Files.createDirectories(folder);
        Files.writeString(folder.resolve("library.tnces"), rewritten(fill("library", values, design), design));
        Files.writeString(folder.resolve("line.tnces"), rewritten(line, design));
        Files.writeString(folder.resolve(NightManifest.MAIN), rewritten(main, design));
    }

    private static String fill(String template, Map<String, String> values, LineDesign design) {
        String text = new StringSubstitutor(values)
                .setEnableUndefinedVariableException(true)
                .replace(ResourceText.read(DesignFiles.class, template + ".template"));
        return CHOICE.matcher(text)
                .replaceAll(choice -> Matcher.quoteReplacement(
                        requireNonNull(choice.group(design.options.contains(choice.group(1)) ? 2 : 3))));
    }

    private static String rewritten(String text, LineDesign design) {
        String result = text;
        for (LineDesign.Rewrite rewrite : design.rewrites) {
            result = result.replaceAll(rewrite.pattern(), rewrite.replacement());
        }
        return result;
    }
}
