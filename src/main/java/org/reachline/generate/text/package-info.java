/** Writes a synthetic plant in the model language, as an engineer would lay it out in files. */
package org.reachline.generate.text;
