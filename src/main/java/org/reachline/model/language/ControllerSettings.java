package org.reachline.model.language;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.reachline.model.language.iec.files.BlockOptions;
import org.reachline.model.language.iec.network.Controller;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.Variable;

/**
 * What the user has said about one controller from outside its files.
 *
 * @param variables those that can have a range, by their paths
 * @param isAlone whether it is the whole model, and has no plant
 */
public record ControllerSettings(Map<String, Values> variables, BlockOptions options, boolean isAlone) {
    /**
     * The values that one variable is given.
     *
     * @param isInput whether it comes from outside, and so takes each value of its range. Any other must stay within it.
     * @param range null if it has none
     */
    public record Values(boolean isInput, Cell.@Nullable Range range) {}

    /** Returns those of a valid model's controllers, by the names of their modules. */
    public static Map<String, ControllerSettings> in(Sources sources) {
        FileIndex files = new FileIndex(sources);
        BlockFiles blocks = new BlockFiles(files);
        Map<String, ControllerSettings> all = new LinkedHashMap<>();
        BiConsumer<SourceFile, List<String>> reader = (file, lines) -> {
            BlockOptions options = new BlockOptions(lines);
            Controller controller = Controller.of(blocks.rootOf(file), blocks, options);
            all.put(
                    controller.name(),
                    new ControllerSettings(
                            variablesOf(controller), options, files.main().isFunctionBlock()));
        };
        if (files.main().isFunctionBlock()) {
            reader.accept(files.main(), sources.asked().blockOptions());
        } else {
            blocks.importedControllers().forEach(reader);
        }
        return all;
    }

    /** Leaves out each {@code range} and {@code anytime} of a variable or event that a controller without a plant lacks. */
    static List<String> optionsFor(Sources model, List<String> lines) {
        List<String> general = lines.stream().filter(line -> !isAboutPart(line)).toList();
        FileIndex files = new FileIndex(model);
        if (general.size() == lines.size() || !files.main().isFunctionBlock()) {
            return lines;
        }
        BlockFiles blocks = new BlockFiles(files);
        Controller controller = Controller.of(blocks.rootOf(files.main()), blocks, new BlockOptions(general));
        Set<String> known = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        variablesOf(controller).keySet().forEach(name -> known.add(BlockOptions.Kind.RANGE.word() + name));
        controller.blocks().stream()
                .flatMap(block -> block.eventInputs.values().stream())
                .forEach(event -> known.add(BlockOptions.Kind.ANYTIME.word() + event.path()));
        return lines.stream()
                .filter(line -> !isAboutPart(line) || known.contains(line.replaceAll("(?s)=.*|\\s", "")))
                .toList();
    }

    private static boolean isAboutPart(String line) {
        return BlockOptions.Kind.startOf(line)
                .filter(kind -> kind == BlockOptions.Kind.RANGE || kind == BlockOptions.Kind.ANYTIME)
                .isPresent();
    }

    private static Map<String, Values> variablesOf(Controller controller) {
        Map<String, Values> variables = new LinkedHashMap<>();
        controller
                .blocks()
                .forEach(block -> block.variables.values().forEach(variable -> add(variable, false, variables)));
        controller.boundary().dataIn.values().forEach(input -> add(input, true, variables));
        return variables;
    }

    private static void add(Variable variable, boolean isInput, Map<String, Values> variables) {
        variable.cells().stream()
                .findFirst()
                .ifPresent(cell -> variables.put(
                        variable.name(),
                        new Values(
                                isInput,
                                isInput && cell.range == null && cell.type.isBool()
                                        ? new Cell.Range(0, 1)
                                        : cell.range)));
    }
}
