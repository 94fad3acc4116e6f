/** Opens XML documents safely, for the readers of all formats that use it. */
package org.reachline.model.language.xml;
