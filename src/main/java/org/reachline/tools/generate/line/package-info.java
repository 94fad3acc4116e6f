/** A generated production line as data, the builder that puts one together, and its text in the model language. */
package org.reachline.tools.generate.line;
