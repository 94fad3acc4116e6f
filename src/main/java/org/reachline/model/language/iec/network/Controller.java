package org.reachline.model.language.iec.network;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.diagnostic.Spelling;
import org.reachline.model.language.iec.files.BlockOptions;
import org.reachline.model.language.iec.files.TypeFiles;
import org.reachline.model.language.iec.files.XmlNode;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.StValue;
import org.reachline.model.language.iec.st.Variable;

/**
 * The function blocks of one resource, wired and compiled.
 *
 * @param name that of its type, application or system
 * @param blocks all of them, the top one first
 */
public record Controller(String name, List<Block> blocks, ControllerInterface boundary, Location location) {
    private static final Pattern RANGE = Pattern.compile("([^=\\s]+)\\s*=\\s*(.+?)(?:\\s*\\.\\.\\s*(.+))?");

    /** Takes the root of a file. Throws {@link ModelException} at the first thing that is wrong or not supported. */
    public static Controller of(XmlNode file, TypeFiles types, BlockOptions options) {
        List<String> applications = options.values(BlockOptions.Kind.APPLICATION);
        boolean isSystem = file.tag().equals("System");
        if (applications.size() > (isSystem ? 1 : 0)) {
            throw file.error("only a system has applications, and only one can be chosen");
        }
        Deployment deployment =
                isSystem ? new SystemFile(file).select(applications.stream().findFirst()) : Deployment.alone(file);
        XmlNode definition = deployment.definition();
        Declarations declarations = new Declarations(new GlobalConstants(types));
        DrawnConnections connections = new DrawnConnections();
        Block top = new BlockBuilder(types, declarations, connections, deployment, options).top();
        List<Block> blocks = top.subtree().toList();
        Wiring wiring = new Wiring(top, connections);
        wiring.giveTypesAndValues();
        options.values(BlockOptions.Kind.RANGE).forEach(line -> applyRange(line, blocks, declarations, definition));
        Map<String, Variable> inputs = wiring.resolve(deployment.order());
        blocks.stream().filter(Block::hasAlgorithms).forEach(block -> new BodyCompiler(block, declarations).compile());
        blocks.forEach(Block::noteFlows);
        return new Controller(
                definition.name(),
                blocks,
                new ControllerInterface(
                        top, inputs, connections.eventLines.keySet(), deployment.hasResource(), options),
                definition.location());
    }

    private static void applyRange(String line, List<Block> blocks, Declarations declarations, XmlNode top) {
        Matcher parts = RANGE.matcher(line);
        if (!parts.matches()) {
            throw top.error("the range '" + line + "' is not written like count.CV=0..10");
        }
        long least = bound(parts.group(2), declarations, top);
        long greatest = parts.group(3) == null ? least : bound(parts.group(3), declarations, top);
        if (least > greatest) {
            throw top.error("the range '" + line + "' is empty");
        }
        // The pins of a subapplication hold nothing.
        List<Variable> all = blocks.stream()
                .filter(block -> block.kind != Block.Kind.SUBAPPLICATION || block.parent == null)
                .flatMap(block ->
                        (block.kind == Block.Kind.SUBAPPLICATION ? block.inputs : block.variables).values().stream())
                .toList();
        Variable variable = all.stream()
                .filter(candidate -> candidate.name().equalsIgnoreCase(parts.group(1)))
                .findFirst()
                .orElseThrow(() -> top.error("there is no variable '" + parts.group(1) + "' to give a range"
                        + Spelling.suggestion(
                                parts.group(1), all.stream().map(Variable::name).toList())));
        if (!variable.type().isTracked()
                || !variable.type().fit(least).equals(new StValue.Known(least))
                || !variable.type().fit(greatest).equals(new StValue.Known(greatest))) {
            throw new ModelException(
                    variable.location(),
                    "the range '%s' does not fit the type %s%s"
                            .formatted(
                                    line,
                                    variable.type().name(),
                                    variable.declared().isGeneric()
                                            ? "; to give this ANY pin another, pass its value through a block with a type, such as INT2INT"
                                            : ""));
        }
        Cell.Range range = new Cell.Range(least, greatest);
        for (Cell cell : variable.cells()) {
            if (cell.range != null && !cell.range.equals(range)) {
                throw top.error("%s has two ranges, of which '%s' is the second".formatted(variable.name(), line));
            }
            cell.range = range;
        }
    }

    /** A time may be written without {@code T#}. */
    private static long bound(String text, Declarations declarations, XmlNode top) {
        Optional<Long> number = declarations.number(text, top).or(() -> declarations.number("T#" + text, top));
        return number.orElseThrow(() -> top.error("'" + text + "' is no whole number or time"));
    }
}
