package org.reachline.model.language.iec.network;

import java.util.Optional;
import java.util.stream.Stream;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.DataType;

/** What an I/O block has besides its interface. As in FORTE, it serves from an INIT with QI TRUE until one with QI FALSE. */
public final class IoService {
    /** Whether it serves. One without an INIT always does. */
    public final Optional<Cell> initialized;

    /** Its input QI. */
    public final Optional<Cell> qualifier;

    /** Whether INIT writes its output to the process, as REQ does. */
    public final boolean writesOnInit;

    IoService(Block block) {
        initialized = Optional.ofNullable(block.eventInputs.get("INIT"))
                .map(event ->
                        new Cell(block.pathOf("initialized"), Cell.Kind.CONNECTION, DataType.BOOL, event.location));
        qualifier = Stream.ofNullable(block.inputs.get("QI"))
                .flatMap(input -> input.cells().stream())
                .findFirst();
        writesOnInit = BuiltInTypes.isProcessOutput(block.type);
    }
}
