package org.reachline.cli.option;

import java.util.ArrayList;
import java.util.List;
import org.reachline.model.language.Sources;
import picocli.CommandLine.Option;

/** The option that takes unknown data in a PNML net for layout. */
public final class IgnoredToolData {
    @Option(
            names = "--ignore-tool-data",
            paramLabel = "TOOL",
            description = "Take this tool's unknown data in a PNML net for layout. May be repeated.")
    private List<String> tools = new ArrayList<>();

    public Sources addTo(Sources net) {
        return net.ignoringToolData(tools);
    }
}
