package org.reachline.model.language;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.reachline.model.language.iec.files.BlockOptions;
import org.reachline.model.language.iec.files.XmlNode;
import org.reachline.model.language.iec.network.SystemFile;
import org.reachline.model.language.syntax.NameScan;

/**
 * How much of an imported controller a model checks.
 *
 * @param file its name among the model's
 * @param parts all that it has: the applications of a system, or else one part without a name
 * @param checked those of them that the model has an instance of, as a whole
 */
public record ControllerUse(String file, Set<String> parts, Set<String> checked) {
    /** Returns that of each controller that a model imports. May throw {@link org.reachline.model.language.diagnostic.ModelException}. */
    public static List<ControllerUse> allOf(Sources model) {
        BlockFiles blocks = new BlockFiles(new FileIndex(model));
        Map<SourceFile, List<String>> controllers = blocks.importedControllers();
        NameScan names = blocks.scanNames();
        List<ControllerUse> uses = new ArrayList<>();
        controllers.forEach((file, options) -> uses.add(of(file, new BlockOptions(options), names)));
        return uses;
    }

    private static ControllerUse of(SourceFile file, BlockOptions options, NameScan names) {
        XmlNode root = file.blockXml();
        if (!root.tag().equals("System")) {
            return new ControllerUse(
                    file.name(), Set.of(""), names.instancesOf(root.name()).isEmpty() ? Set.of() : Set.of(""));
        }
        List<XmlNode> all = new SystemFile(root).applicationsWithBlocks();
        List<String> named = options.values(BlockOptions.Kind.APPLICATION);
        List<XmlNode> chosen = all.stream()
                .filter(application -> named.stream().allMatch(application.name()::equalsIgnoreCase))
                .toList();
        String module = (chosen.size() == 1 ? chosen.getFirst() : root).name();
        Set<String> parts = keysOf(all.isEmpty() ? List.of(root) : all);
        return new ControllerUse(
                file.name(),
                parts,
                names.instancesOf(module).isEmpty() ? Set.of() : named.isEmpty() ? parts : keysOf(chosen));
    }

    private static Set<String> keysOf(List<XmlNode> elements) {
        return Set.copyOf(elements.stream().map(XmlNode::key).toList());
    }
}
