package org.reachline.model.language.iec.network;

import java.util.ArrayList;
import java.util.List;
import org.reachline.model.Location;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.DataType;
import org.reachline.model.language.iec.st.StLexer;

/** An event input or output of one block. Events are compared by identity. */
public final class Event {
    public final Block block;
    public final String name;
    public final boolean isInput;
    public final Location location;

    /** The keys of the variables that go with it. */
    public final List<String> with;

    /** Where its connections lead, in the file's order. Once the network is wired, they pass through subapplications. */
    public final List<Event> destinations = new ArrayList<>();

    /** TRUE while an ECC tests its first transition for this event. */
    public final Cell occurs;

    Event(Block block, String name, boolean isInput, List<String> with, Location location) {
        this.block = block;
        this.name = name;
        this.isInput = isInput;
        this.with = with;
        this.location = location;
        occurs = new Cell(name, Cell.Kind.TEMPORARY, DataType.BOOL, location);
    }

    public String path() {
        return block.pathOf(name);
    }

    public String key() {
        return StLexer.upper(name);
    }
}
