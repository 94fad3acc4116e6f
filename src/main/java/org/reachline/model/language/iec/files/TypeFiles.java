package org.reachline.model.language.iec.files;

import java.util.List;
import java.util.Optional;

/** Finds the other files that an IEC 61499 file needs. */
public interface TypeFiles {
    /** Returns the root of the file that defines the {@code Type} of a block, a subapplication or an adapter. */
    Optional<XmlNode> typeOf(XmlNode user);

    /** Returns the roots of the files of global constants. */
    List<XmlNode> constantFiles();
}
