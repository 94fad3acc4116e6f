/** Gathers a model's files and reads them into a checked {@link org.reachline.model.Model}. */
package org.reachline.model.language;
