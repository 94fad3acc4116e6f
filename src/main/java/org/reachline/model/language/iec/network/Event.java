package org.reachline.model.language.iec.network;

import java.util.ArrayList;
import java.util.List;
import org.reachline.model.Location;
import org.reachline.model.language.iec.files.XmlNode;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.DataType;
import org.reachline.model.language.iec.st.StLexer;

/** An event input or output of one block. Events are compared by identity. */
public final class Event {
    public final Block block;
    public final String name;
    public final boolean isInput;
    public final Location location;

    /** In upper case, such as EINIT. */
    final String type;

    /** The keys of the variables that go with it. */
    public final List<String> with;

    /** Where its connections lead. Once the network is wired, they pass through subapplications and are in the order of the queue. */
    public final List<Event> destinations = new ArrayList<>();

    /** TRUE while an ECC tests its first transition for this event. */
    public final Cell occurs;

    Event(Block block, XmlNode declaration, boolean isInput) {
        this.block = block;
        this.isInput = isInput;
        name = declaration.name();
        type = declaration.get("Type").isEmpty() ? "EVENT" : StLexer.upper(declaration.get("Type"));
        with = declaration.all("With").stream()
                .map(variable -> StLexer.upper(variable.get("Var")))
                .toList();
        location = declaration.location();
        occurs = new Cell(name, Cell.Kind.TEMPORARY, DataType.BOOL, location);
    }

    public String path() {
        return block.pathOf(name);
    }

    public String key() {
        return StLexer.upper(name);
    }
}
