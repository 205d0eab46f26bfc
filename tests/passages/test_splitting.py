# ruff: noqa: RUF001
import itertools
import random
import re
import textwrap
from pathlib import Path

import pytest

from bodega.client.passages import characters
from bodega.client.passages.splitting import split_documents, split_text
from bodega.protocol.errors import TagKeyMismatchError
from bodega.tagging.normalization import normalize_text
from tests.passages.reference import list_identities as list_reference_identities
from tests.passages.texts import create_sentence, create_words

SEEDS = range(8)
FRAGMENTS = [
    *"   \n\n...,,;:!?-—()[]“”'\"«»*#=_/$%+<😀0159aIZéßİ中文。，、「」กาัहि।ب؟",
    *["\r\n", "\r", "\u00ad", "\u200b", "\u2029", "…", "ﷺ", "⑴", "½", "²", "−", "\u0301", "\U00020000", "\0"],
    *[
        " Mr. ",
        " Dr. ",
        " e.g. ",
        ". ",
        "\n\n",
        "word ",
        "a longer run of plain words ",
        "\n# ",
        "\xac\n",
        "\u2020",
        "i\u0307",
        "(a) ",
        "> ",
        " * ",
        "-\n",
        " bb-",
        "s",
    ],
]
SENTENCES = {
    "english": "Jane Roe of 12 Mill Lane owes $1,250.75 to the well-known lender in Springfield.",
    "chinese": "李小梅住在北京市朝阳区的一条小巷里，她每天早上都去公园散步。",
    "arabic": "تسكن ليلى في شارع النيل بالقاهرة، وتعمل طبيبة في المستشفى الكبير منذ سنوات؟",
    "hindi": "सीता दिल्ली के पुराने मोहल्ले में रहती है और हर सुबह बाज़ार जाती है।",
    "thai": "สมชายอาศัยอยู่ที่กรุงเทพมหานครและทำงานที่โรงพยาบาลใหญ่มาหลายปีแล้ว",
}


def list_identities(text):
    return [passage.identity for passage in split_text(text)]


def create_random_text(generator):
    weights = [generator.random() ** 4 for _ in FRAGMENTS]
    return "".join(generator.choices(FRAGMENTS, weights, k=generator.choice([0, 1, 3, 10, 60, 300])))


def create_document(generator, sentence_count=40):
    sentences = (
        create_sentence(generator, generator.choice([1, 3, 12, 25, 150])) for _ in range(sentence_count)
    )
    return " ".join(sentences)


def read_test_vectors():
    section = (Path(__file__).parents[2] / "docs/protocol.md").read_text().partition("#### Test vectors")[2]
    rows = re.findall(r"^\| `(.*?)` \| `(.*)` \|$", section.partition("\n#")[0], re.MULTILINE)
    return [
        (text.replace("\\n", "\n"), identities.replace("|", "").split("` `")) for text, identities in rows
    ]


def test_published_vectors_have_their_identities():
    vectors = read_test_vectors()
    assert len(vectors) >= 12
    for text, identities in vectors:
        expected = [identity.replace("␟", "\x1f").encode() for identity in identities]
        assert list_identities(text) == list_reference_identities(text) == expected


@pytest.mark.parametrize("seed", SEEDS)
def test_kernels_equal_the_reference_and_lose_no_character(seed):
    generator = random.Random(seed)
    unspaced = "".join(generator.choices("中文字符测试กาหa1 ", k=900))
    for text in [
        create_document(generator, 8),
        unspaced,
        *(create_random_text(generator) for _ in range(150)),
    ]:
        passages = split_text(text)
        assert [passage.identity for passage in passages] == list_reference_identities(text), ascii(text)
        assert "".join(passage.text for passage in passages) == normalize_text(text)
        assert not text or all(passage.text for passage in passages), ascii(text)


@pytest.mark.parametrize("seed", SEEDS)
def test_each_identity_has_exactly_the_letters_of_its_text(seed):
    generator = random.Random(seed)
    for text in [create_document(generator), *(create_random_text(generator) for _ in range(100))]:
        for passage in split_text(text.replace("ﷺ", "")):
            parts = passage.identity.decode().split("\x1f")
            folded = "".join(map(characters.fold_code_point, passage.text))
            assert list(filter(str.isalnum, parts[len(parts) // 2])) == list(filter(str.isalnum, folded))


def test_documents_of_one_call_do_not_affect_each_other():
    generator = random.Random(0)
    texts = [normalize_text(create_random_text(generator)) for _ in range(200)]
    result = split_documents([text.encode() for text in texts])
    expected = list(map(list_identities, texts))
    assert result.passage_counts.tolist() == list(map(len, expected))
    assert result.identities == list(itertools.chain.from_iterable(expected))


@pytest.mark.parametrize("seed", SEEDS)
def test_wrapping_case_and_hyphenation_change_no_identity(seed):
    generator = random.Random(seed)
    paragraphs = [create_document(generator, 8) for _ in range(5)]
    text = "\n\n".join(paragraphs)
    expected = list_identities(text)
    for width in (15, 40, 72, 200):
        wrapped = "\n\n".join(textwrap.fill(paragraph, width) for paragraph in paragraphs)
        pattern = r" (?!([abcdfo])\1\1)(\w{3})(\w{3,})\n(\w+) "  # The hyphen of `ccc-` is a sign.
        hyphenated = re.sub(pattern, r" \2-\n\3 \4 ", wrapped) if width > 15 else wrapped
        for variant in (wrapped, wrapped.replace("\n", "\r\n"), textwrap.indent(wrapped, "   "), hyphenated):
            assert list_identities(variant) == expected
    ragged = re.sub(" (?=[a-z])", lambda _: generator.choice("      \n"), text)
    for variant in (
        ragged,
        text.upper(),
        text.lower(),
        text.replace(" ", " \u00a0"),
        text.replace("a", "a\u00ad"),
    ):
        assert list_identities(variant) == expected


@pytest.mark.parametrize("has_punctuation", [True, False])
@pytest.mark.parametrize("seed", SEEDS)
def test_an_edit_changes_only_nearby_passages(seed, has_punctuation):
    generator = random.Random(seed)
    text = create_document(generator, 80) if has_punctuation else create_words(generator, 3000)
    passages = split_text(text)
    assert max(len(passage.identity) for passage in passages) < 1000
    starts = [0, *itertools.accumulate(len(passage.text) for passage in passages)]
    for _ in range(20):
        index = generator.randrange(len(text))
        edited = set(
            list_identities(text[:index] + generator.choice(["x", ". ", "\n\n", ""]) + text[index + 1 :])
        )
        for passage, (start, end) in zip(passages, itertools.pairwise(starts), strict=True):
            assert passage.identity in edited or start - 700 < index < end + 700


@pytest.mark.parametrize("language", SENTENCES)
@pytest.mark.parametrize(
    "prefix",
    [
        *[
            "Thank you. ",
            "Thank you.\n",
            "“Why?” ",
            "It was plan B. ",
            "See Elm Dr. ",
            "Wait... ",
            "好。",
            "ขอบคุณ! ",
        ],
        *[
            "A heading\n\n",
            "Part 1\n",
            "Part 1\nThe End\n",
            "A very long title that is underlined like this one\n====\n",
        ],
        *["# A Markdown heading that is longer than the sentence which follows it on the next line\n"],
        *[
            "1. ",
            "12) ",
            "(a) ",
            "iv) ",
            "1) (b) ",
            "It is as follows:\n",
            "Note: ",
            "The end.¹ ",
            "The end.12 ",
            "The end.† ",
            "“Why?”3 ",
            "[3] ",
            "- ",
            "* ",
            "• ",
            "> ",
            "Great! 😀 ",
            "\ufeff",
            "  “",
        ],
    ],
)
def test_long_sentence_has_one_identity_wherever_it_stands(language, prefix):
    (identity,) = list_identities(sentence := SENTENCES[language])
    for suffix in ("", " Yes.", "\n\nA heading", f"\n{sentence[:-1]}x."):
        assert identity in list_identities(prefix + sentence + suffix)


@pytest.mark.parametrize("prefix", ["[3] ", "(", "> ", "■ ", "- ", "The end.² ", "a) "])
@pytest.mark.parametrize("suffix", ["", "¹ Next", "12 Next", "[1] Next"])
def test_sentence_that_starts_with_a_number_keeps_its_identity(prefix, suffix):
    (identity,) = list_identities(
        sentence := "42 patients of the clinic were treated in the same way last year."
    )
    assert identity in list_identities(prefix + sentence + suffix)


def test_cuts_of_a_long_sentence_are_the_published_ones():
    passages = split_text(" ".join(f"w{number}" for number in range(200)))
    assert [passage.text.split()[0] for passage in passages] == ["w0", "w55", "w81", "w112", "w169"]


def test_wrapping_does_not_change_chinese():
    text = SENTENCES["chinese"] * 3
    assert list_identities(textwrap.fill(text, 13)) == list_identities(text)


def test_short_sentence_depends_on_its_neighbor():
    first, second = (list_identities(f"{SENTENCES[name]} Thank you.")[1] for name in ("english", "hindi"))
    assert first != second
    assert first in list_identities(f"Hello. {SENTENCES['english']} THANK YOU! Goodbye.")


def test_parts_of_a_sentence_with_abbreviations_depend_only_on_that_sentence():
    sentence = "Dr. Jane Q. Roe has been treated for many years at the clinic on Elm St. in Springfield."
    assert set(list_identities(sentence)) <= set(list_identities(f"Good morning. {sentence} Thank you."))


@pytest.mark.parametrize(
    "spellings",
    [
        ["“well-known”", "'well known'", "`wellknown'", "« well‐\nknown »", "_well-known_", "**well-known**"],
        ["a — b", "a--b", "a, b", "a; b", "a (b)"],
        ["ﬁne Straße", "FINE STRASSE", "ｆｉｎｅ ſtraße"],
        ["café", "cafe\u0301", "CAFÉ"],
        ["-5", "−5", "–5", "－５", "-٥"],
        ["1990-1995", "1990–1995", "1990--1995", "1990 - 1995", "1990-\n1995"],
        ["Mr. Roe", "Mr Roe"],
        ["İzmir ılık", "izmir ILIK", "İzmir ılık".lower()],
        ["international", "inter¬\nnational"],
        ["a 12-year term", "a 12-\nyear term", "a 12 year term"],
        ["BBB- and", "bbb−\nand", "BBB– and"],
        ["Mr. B—, who", "Mr. B--, who", "Mr. B —, who"],
        ["12'", "12’", "12′"],
        ['12"', "12”", "12″", "12''"],
        ["the 1990's", "the 1990’s", "the 1990s"],
        ["5%", "5 %", "５％"],
        ["كتاب", "كتـــاب", "ﻛﺘﺎﺏ"],
    ],
)
def test_spellings_have_one_identity(spellings):
    texts = [f"The long sentence which we compare here has {spelling} in it." for spelling in spellings]
    assert len({tuple(list_identities(text)) for text in texts}) == 1


def test_different_facts_have_different_identities():
    facts = [
        *["35", "3.5", "3,5", "3, 5", "3 5", "3:5", "3-5", "3 - -5", "3/5", "3*5", "3**5", "3+5", "3⁵", "3₅"],
        *["-35", "+35", "±35", ".35", "-.35", "35%", "35‰", "$35", "-$35", "€35", "35°", "#35", "<35", ">35"],
        *[
            "1½",
            "11/2",
            "1 1/2",
            "(1+2)/3",
            "1+2/3",
            "a*b",
            "a/b",
            "ab",
            "a = b",
            "a != b",
            "a ≠ b",
            "a&b",
            "a@b",
            "x = -y",
            "x = y",
            "x -= 2",
            "x *= 2",
            "x = 2",
            "35-",
            "(35)",
        ],
        *[
            "C",
            "C#",
            "C++",
            "resume",
            "résumé",
            "कल",
            "काल",
            "कुल",
            "ไม",
            "ไม่",
            "ไม้",
            "عَلِمَ",
            "عُلِمَ",
            "温度-5",
            "温度5",
        ],
    ]
    texts = [f"The long sentence which we compare here has {fact} in it." for fact in facts]
    assert len({tuple(list_identities(text)) for text in texts}) == len(facts)


def test_text_that_expands_beyond_the_first_buffers_is_split():
    text = "ﷺ" * 100 + "a! " * 300
    assert list_identities(text) == list_reference_identities(text)


def test_another_character_table_is_refused(monkeypatch):
    monkeypatch.setattr(characters, "_LATER_CAPITALS", {"A"})
    with pytest.raises(TagKeyMismatchError, match="character table of passages"):
        characters.load_character_table.__wrapped__()


@pytest.mark.parametrize(
    "values",
    [("BBB-", "BBB"), ("O-", "O"), ("HIV-,", "HIV,"), ("(Cl-)", "(Cl)"), ("12'", '12"'), ("12'", "12")],
)
def test_trailing_mark_that_changes_a_fact_changes_the_identity(values):
    first, second = (f"The surveyor's report gives {value} for the northern building." for value in values)
    assert list_identities(first) != list_identities(second)
