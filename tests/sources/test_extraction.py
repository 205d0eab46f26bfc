"""`bodega extract`: TEI, ALTO and EPUB."""

import json
import zipfile

import pytest

from bodega.client.extraction import alto, epub, works
from tests.cluster.commands import run_command


@pytest.fixture
def extract_files(tmp_path):
    """Write files, extract their directory, and return the texts, or the error if one is expected."""

    def extract(files, *options, expected_exit_code=0):
        for name, content in files.items():
            (path := tmp_path / "input" / name).parent.mkdir(parents=True, exist_ok=True)
            if isinstance(content, dict):
                with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED) as archive:
                    for entry_name, text in content.items():
                        archive.writestr(entry_name, text)
            else:
                path.write_bytes(content if isinstance(content, bytes) else content.encode())
        output_path = tmp_path / "output.jsonl"
        arguments = ["extract", tmp_path / "input", "--output", output_path, *options]
        result = run_command(*arguments, expected_exit_code=expected_exit_code)
        if expected_exit_code:
            return result.stderr
        return [json.loads(line)["text"] for line in output_path.read_bytes().splitlines()]

    return extract


def create_tei(body):
    return (
        '<TEI xmlns="http://www.tei-c.org/ns/1.0"><teiHeader><p>Licence</p></teiHeader>'
        f"<text><body>{body}</body></text></TEI>"
    )


def create_block(*lines, attributes=""):
    """Each line is words, or the XML of its children."""
    contents = (
        line if "<" in line else "<SP/>".join(f'<String CONTENT="{word}"/>' for word in line.split())
        for line in lines
    )
    return (
        f"<TextBlock {attributes}>{''.join(f'<TextLine>{text}</TextLine>' for text in contents)}</TextBlock>"
    )


def create_alto(*blocks, header="", margins=""):
    return (
        f'<alto xmlns="http://www.loc.gov/standards/alto/ns-v4#">{header}<Layout><Page>{margins}'
        f"<PrintSpace>{''.join(blocks)}</PrintSpace></Page></Layout></alto>"
    )


def create_epub(*bodies, doctype=""):
    """The archive and the manifest list the chapters in the reverse of the spine's order."""
    indexes = range(len(bodies))
    items = "".join(f'<item id="c{index}" href="../text/part%20{index}.xhtml"/>' for index in indexes[::-1])
    spine = "".join(f'<itemref idref="c{index}"/>' for index in indexes)
    return {
        "META-INF/container.xml": '<container><rootfile full-path="book/package.opf"/></container>',
        "book/package.opf": f"<package><manifest>{items}</manifest><spine>{spine}</spine></package>",
    } | {
        f"text/part {index}.xhtml": f'{doctype}<html xmlns:e="http://www.idpf.org/2007/ops">'
        f"<head><title>Title</title></head><body>{bodies[index]}</body></html>"
        for index in indexes[::-1]
    }


@pytest.mark.parametrize(
    ("body", "expected_text"),
    [
        ("<head>One</head><p>A <hi>b</hi>old\n\t word,\u00a0too.</p>", "One\n\nA bold word,\u00a0too."),
        ("<p><choice> <sic>teh</sic> <corr>the</corr> </choice>n <sic>adn</sic></p>", "then adn"),
        ("<app><lem>red</lem><rdg>read</rdg></app>", "red"),
        ("<subst><del>a</del><add>b</add><add>c</add></subst>", "bc"),
        ('<p>in\n<lb break="no"/> side<lb/>well-\n<lb/>known - <lb/>x</p>', "inside well-known - x"),
        ("<p>Ge\u00ad<lb/>\n<fw>12 HEAD</fw><pb/>schichte</p>", "Geschichte"),
        ('<p>Trea<g ref="char:EOLhyphen"/>sure <gap><desc>1 word</desc></gap></p>', "Treasure …"),
        ("<p>A<figure><head>Fig. 1</head><figDesc>B</figDesc></figure>.</p>", "A.\n\nFig. 1\n\nB"),
        ("<sp><speaker>A</speaker>\n<l>One</l> <l>Two</l></sp>", "A\nOne\nTwo"),
        ('<p><w>Yes</w> <pc join="left">,</pc> <w>no</w></p>', "Yes, no"),
        ("<p>A<note><p>B<note>C</note></p><p>D</p></note> e.</p><p>F</p>", "A e.\n\nB\n\nC\n\nD\n\nF"),
    ],
)
def test_tei_gives_the_edited_text(extract_files, body, expected_text):
    assert extract_files({"book.xml": create_tei(body)}) == [expected_text]


def test_units_and_notes_are_chosen(extract_files):
    files = {
        "a.tei": f"<teiCorpus>{create_tei('<p>A<note>N</note></p><p>B</p>')}{create_tei('C')}</teiCorpus>"
    }
    assert extract_files(files) == ["A\n\nN\n\nB", "C"]
    assert extract_files(files, "--unit", "paragraph", "--no-notes") == ["A", "B", "C"]


@pytest.mark.parametrize("encoding", ["utf-16", "iso-8859-1", "windows-1252"])
def test_declared_encoding_is_used(extract_files, encoding):
    text = f'<?xml version="1.0" encoding="{encoding}"?>{create_tei("café")}'
    assert extract_files({"book.xml": text.encode(encoding)}) == ["café"]


def test_default_attributes_of_a_dtd_are_not_copied(extract_files):
    doctype = '<!DOCTYPE TEI [<!ATTLIST lb break CDATA "no">]>'
    assert extract_files({"book.xml": doctype + create_tei("a<lb/>b")}) == ["a b"]


def test_tei_p4_may_declare_parameter_entities_and_use_unknown_ones_in_its_header(extract_files):
    text = (
        '<!DOCTYPE TEI.2 SYSTEM "tei2.dtd" [<!ENTITY % TEI.XML "INCLUDE"><!ENTITY % prose SYSTEM "prose.dtd">'
        "%prose;]><TEI.2><teiHeader>&publisher;</teiHeader><text><p>caf&eacute;</p></text></TEI.2>"
    )
    assert extract_files({"book.xml": text}) == ["café"]


def test_long_document_is_divided_between_paragraphs(extract_files, monkeypatch):
    monkeypatch.setattr(works, "MAX_TEXT_BYTES", 12)
    assert extract_files({"book.xml": create_tei("<p>éé</p><p>bbbb</p><p>c</p>")}) == ["éé\n\nbbbb", "c"]


FIRST_PART = '<String CONTENT="(Zuk" SUBS_TYPE="HypPart1" SUBS_CONTENT="{0}"/><HYP CONTENT="-"/>'
SECOND_PART = '<String CONTENT="ker)," SUBS_TYPE="HypPart2" SUBS_CONTENT="{0}"/><SP/><String CONTENT="und"/>'


@pytest.mark.parametrize(
    ("lines", "expected_text"),
    [
        ([FIRST_PART.format("(Zucker),"), SECOND_PART.format("(Zucker),")], "(Zucker), und"),
        ([FIRST_PART.format("Zucker"), SECOND_PART.format("Zucker")], "(Zucker), und"),
        ([FIRST_PART.format(""), SECOND_PART.format("")], "(Zukker), und"),
        ([FIRST_PART.format("Zucker"), "Salz"], "(Zucker Salz"),
        ([SECOND_PART.format("Zucker")], "ker), und"),
        (['<String CONTENT="in"/><HYP CONTENT="-"/>', "side out¬", "side"], "inside outside"),
        (["a well-", "known pre- or", "postfix"], "a well-known pre- or postfix"),
        (["義 禮", "說 ALTO"], "義禮說 ALTO"),
    ],
)
def test_alto_words_are_joined_as_stated(extract_files, lines, expected_text):
    assert extract_files({"page.xml": create_alto(create_block(*lines))}) == [expected_text]


@pytest.mark.parametrize(
    ("links", "references", "expected_order"),
    [
        ({}, "", "ABCD"),
        ({"C": "A", "A": "D"}, "", "BCAD"),
        ({"A": "C", "C": "A", "B": "missing"}, "", "BDAC"),
        ({"A": "B"}, '<ElementRef REF="D B"/><OrderedGroup><ElementRef REF="A"/></OrderedGroup>', "DBAC"),
    ],
)
def test_alto_blocks_follow_the_reading_order(extract_files, links, references, expected_order):
    blocks = [
        create_block(name, attributes=f'ID="{name}"' + f' IDNEXT="{links.get(name)}"' * (name in links))
        for name in "ABCD"
    ]
    page = create_alto(
        *blocks, header=f"<ReadingOrder><OrderedGroup>{references}</OrderedGroup></ReadingOrder>"
    )
    assert extract_files({"page.xml": page}, "--unit", "paragraph") == list(expected_order)


def test_alto_link_leaves_a_composed_block_after_its_children(extract_files):
    children = create_block("A", attributes='ID="a"') + create_block("B", attributes='ID="b"')
    page = create_alto(
        create_block("C", attributes='ID="c"'), f'<ComposedBlock ID="x" IDNEXT="c">{children}</ComposedBlock>'
    )
    assert extract_files({"page.xml": page}) == ["A\n\nB\n\nC"]


def test_alto_sentence_continues_past_notes_and_running_heads(extract_files):
    tags = '<Tags><LayoutTag ID="n" LABEL="Footnote"/><OtherTag ID="h" LABEL="RunningTitleZone"/></Tags>'
    files = {
        "first/page9.xml": create_alto(
            create_block("It was"), create_block("A note.", attributes='TAGREFS="n"'), header=tags
        ),
        "first/page10.xml": create_alto(
            create_block("THE BOOK", attributes='TAGREFS="h"'),
            create_block("late."),
            create_block("End."),
            header=tags,
            margins=f"<TopMargin>{create_block('10')}</TopMargin>",
        ),
        "first/mets.xml": "<mets/>",
        "first/._page9.xml": b"\0\5\x16\7",
        "first/page9.jp2": b"\0",
        "second/page1.xml": create_alto(create_block("other")),
    }
    assert extract_files(files) == ["It was late.\n\nA note.\n\nEnd.", "other"]


@pytest.mark.parametrize(
    ("images", "is_repeated"),
    [
        ([("a.tif", 0), ("a.tif", 0)], True),
        ([("a.tif", 0), ("a.tif", 1)], False),
        ([("a.tif", 0), ("b.tif", 0)], False),
        ([("", 0), ("", 0)], False),
    ],
)
def test_two_alto_files_of_one_image_are_reported(tmp_path, images, is_repeated):
    paths = [tmp_path / "a.corrected.xml", tmp_path / "a.xml"]
    for path, (image_name, page_index) in zip(paths, images, strict=True):
        page = create_alto(create_block("Text."), header=f"<fileName>{image_name}</fileName>")
        path.write_text(page.replace("<Page>", f'<Page PHYSICAL_IMG_NR="{page_index}">'))
    result = run_command("extract", tmp_path, "--output", tmp_path / "output.jsonl", "--json")
    assert json.loads(result.stdout)["repeated_pages"] == [list(map(str, paths))] * is_repeated
    assert ("name the same image" in result.stderr) == is_repeated


def test_epub_follows_its_spine(extract_files):
    book = create_epub(
        '<nav><p>Contents</p></nav><h1>One</h1><p>A&nbsp;<ruby>漢<rt>kan</rt></ruby><a e:type="noteref">1</a>'
        '<span role="doc-pagebreak">7</span><br/> b</p><aside e:type="footnote"><p>Note</p></aside>',
        "<script>x()</script><pre>if a:\n    b</pre><table><tr><td>1</td><td>2</td></tr></table>",
        doctype='<!DOCTYPE html PUBLIC "-//W3C//DTD XHTML 1.1//EN" "xhtml11.dtd">',
    )
    assert extract_files({"book.epub": book}) == ["One\n\nA\u00a0漢\nb\n\nNote\n\nif a:\n    b\n\n1 2"]
    assert "Note" not in extract_files({}, "--no-notes")[0]


def add_encryption(path):
    return create_epub("A") | {"META-INF/encryption.xml": f'<a><CipherReference URI="{path}"/></a>'}


def test_epub_may_have_obfuscated_fonts(extract_files):
    assert extract_files({"book.epub": add_encryption("font.otf")}) == ["A"]


INVALID_FILES = {
    "declares the entity 'a'": '<!DOCTYPE TEI [<!ENTITY a "aaaa">]>' + create_tei("&a;"),
    "declares the entity 'b'": '<!DOCTYPE TEI [<!ENTITY b SYSTEM "other.txt">]>' + create_tei("&b;"),
    "unknown entity &c;": '<!DOCTYPE TEI SYSTEM "other.dtd">' + create_tei("&c;"),
    "unknown entity &d;": """<!DOCTYPE TEI [<!ENTITY % p "<!ENTITY d 'x'>">%p;]>""" + create_tei("&d;"),
    "illegal parameter entity reference": '<!DOCTYPE TEI [<!ENTITY % p "x"><!ENTITY % q "%p;%p;">]><TEI/>',
    "cannot be parsed as XML: no element found: line 1": create_tei("<p>Lost</p>" * 9000)[:-6],
    "multi-byte encodings": '<?xml version="1.0" encoding="Shift_JIS"?><TEI/>',
    "namespace of over 1,024": create_tei(f'<p xmlns="{"a" * 1025}"/>'),
    "lists over 5 items": create_epub("A", "B", "C"),
    "nested over 256": create_tei("<p>" * 300 + "</p>" * 300),
    "a page has over 1,000 elements": create_alto(create_block("word " * 1000)),
    "encrypted (DRM)": add_encryption("text/part%200.xhtml"),
    "over 10,000 bytes after decompression": create_epub(" " * 6000, " " * 6000),
    "lacks the entry 'META-INF/container.xml'": {"mimetype": ""},
    "in its entry 'text/part 1.xhtml', it cannot be parsed": create_epub("Lost", "<p>"),
    "zip archive": b"PK\3\4 truncated",
}


@pytest.mark.parametrize("expected_message", INVALID_FILES)
def test_invalid_file_is_named_or_skipped_whole(extract_files, tmp_path, monkeypatch, expected_message):
    monkeypatch.setattr(epub, "MAX_DECOMPRESSED_BYTES", 10_000)
    monkeypatch.setattr(epub, "MAX_PACKAGE_ITEMS", 5)
    monkeypatch.setattr(alto, "MAX_PAGE_ELEMENTS", 1000)
    content = INVALID_FILES[expected_message]
    name = "b.xml" if isinstance(content, str) else "b.epub"
    files = {
        "a.xml": create_tei("A"),
        name: content,
        "c.xml": create_tei("C"),
        "other.dtd": '<!ENTITY c "x">',
    }
    (tmp_path / "output.jsonl").write_text("earlier")
    message = extract_files(files, expected_exit_code=2)
    assert f"cannot extract {tmp_path / 'input' / name}: " in message
    assert expected_message in message
    assert (tmp_path / "output.jsonl").read_text() == "earlier"
    assert extract_files(files, "--skip-invalid", "--unit", "paragraph") == ["A", "C"]


def test_other_inputs_and_outputs_are_refused(tmp_path):
    (page := tmp_path / "page.xml").write_text("<PcGts/>")
    for path, output_name, expected_message in [
        (page, "output.jsonl", "page.xml: it is not a TEI, ALTO or EPUB file"),
        (tmp_path, "output.jsonl", "found no text"),
        (page, "page.xml", "must end with .jsonl"),
    ]:
        result = run_command("extract", path, "--output", tmp_path / output_name, expected_exit_code=2)
        assert expected_message in result.stderr
    assert list(tmp_path.iterdir()) == [page]
